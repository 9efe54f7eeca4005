# Another harm counted if the same news had been missed

**How it showed.** By reading. A replay with another harm than the recorded one was a hit if the controller had got the same input wrong while a replica was out of touch. Two bugs can do that, one by a lost delete and one by a lost write, and then only their harms tell them apart.

**Found by.** A comparison of the rules for a hit with those of 2683dbf.

**Fix.** No replay counts on that ground any more. Stored results that rest on it still verify, and say so.

**What stays.** Another harm counts if each needs the writes of both sides of the same disagreement. That is as safe as the same place: the harm then follows from which side wrote last at each switch, whatever bug made them disagree. So the place told two such bugs apart no better, and only refused true hits.

**Cost.** The rule had admitted [one of 77 true hits](../sameness-by-the-mistake.md). Such a replay is now a finding of its own.

**Test.** `test_another_harm_after_the_same_missed_news_counts_only_in_a_stored_result`.

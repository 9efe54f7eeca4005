# An urgent campaign, or another team's, waited behind all earlier runs

**How it showed.** Behind one team's 900 runs, neither another team's run nor an urgent one on the same build and network began within 30 s.

**Found by.** An independent check of clients' requests at 8c64a323.

**Cause.** Campaigns were queued by their plan alone, and only the first queues got places. So the shares never saw these jobs. An urgent and a normal campaign of one plan also shared one claim.

**Fix.** Each team and priority has its own queues and claims, and places are dealt out by the same weights as workers.

**Test.** `test_an_urgent_campaign_or_another_teams_does_not_wait_for_all_earlier_runs`.

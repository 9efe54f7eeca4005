# A move to a switch that was not connected counted as the recorded bug

**How it showed.** Two certified results failed the correct build in 5 of 5 replays, though that passed their recordings. So a true fix was still there.

| The bug | The result |
|---|---|
| A rebooted switch gets no entry for ARP | A switch goes down, comes up, and a host moves to it, all at one instant |
| No host is learned in a second term, and a moved sender's frames match no entry | A host moves to a switch that is down. It has no second term |

**Found by.** An independent check of the search at 6ab5cabb.

**Cause.** A replay in which Winnow's faults lose a move's announcement is a miss, unless they did so in the recording too. The first recording was marked so because no packet-in had been sent, though its own tables were the reason. That let every lost move count, and gave a false note. The second replay was not marked, since only frames that went to an old port were.

**Fix.** A move is *unreported* if its switch was connected, had had a settle or a third of `grace` since it last connected, and still sent nothing. Such a recording accepts only heard and unreported moves. And an unheard move now also explains frames for that host, or from it, that find no route. The first form asked for a settle, and an independent attempt to break it still got the wrong result from a scenario that only waited.

**What was not chosen.** To call an unreported move heard. A cut can drop the entry for ARP, and would then have counted for every bug that forgets a move.

**Cost.** A witness has one more field. A stored recording keeps its mark, so the first bug must be recorded again.

**Test.** `tests/replay/test_lost_announcements.py`.

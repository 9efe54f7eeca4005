# Searches of long traces killed every coordinator in turn

**Found by.** An independent check of the farm's limits at 8211b88c.

**How it showed.** With 30 searches of 90,000 inputs and 2 GiB for each coordinator, all three were killed over and over. Another team's search made one replay in 75 s at most.

**Cause.** Admission counted jobs, and never their size. Each such search takes about 270 MB. A lost coordinator's jobs were all taken over with no test of room, so they killed the next one too.

**Fix.** A coordinator's process estimates each search's memory from its count of inputs, and begins or takes over no more than fit in 1.3 GB (`scheduling/memory.py`). One team's long searches may begin in only half of that, which leaves room for other teams and for a takeover.

**Cost.** A process begins two searches of 90,000 inputs for one team, and holds four at most. If two of three coordinators are lost, some such searches wait until one is back. A trace of the main job has about 2,200 inputs, and 160 of those fit.

**What is left.** The estimate leaves out what a search's log adds over thousands of replays. The room is the same on every machine.

**Test.** `tests/farm/simulation/test_memory.py`.

**Since then.** The first form of this fix gave room in the order of teams' names, and to normal jobs before urgent ones. An independent check starved a third team and an urgent search that way. Room now goes to the team that has the least, and an urgent search may use a further quarter.

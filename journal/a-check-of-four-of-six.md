# An independent check of four of six

The ledger had been [rebuilt](four-of-six.md), and `chaos/` had been changed with it. An independent check ran the farm under faults, read the protocol against its model, and compared the replaced tests with those of `2683dbf`.

## Runs under load

Each run was made once, at `79b6ee84`, on a new seed. The machine was busy with other work. The first run had four cores for its first 40 s of faults and eight after that, of which the second run shared two.

| | `--half --seed 120413` | `--light --tls --no-plots --minutes 4.5 --seed 200370` |
|---|---|---|
| Rounds | `lose-a-zone-and-more`, `revert-as-two-are-lost`, `blackout-with-one-gone`, `an-old-machine-returns` | 12 random ones |
| Seconds, and faults | 655, 17 | 517, 40 |
| Requests that succeeded, were refused, or ended unknown | 25,272; 3,781; 37 | 2,414; 426; 32 |
| Traces acknowledged, and lost | 1,262, none | 134, none |
| Jobs, and results examined | 281, 76 | 58, 8 |
| Checks kept, broken and untried | 25, 0, 13 | 21, 0, 14 |
| From each of seven losses or ends of a fault to the next acknowledged write | 1.8 to 5.6 s | no deadline is judged |
| The longest standstill of any kind of work | 21.1 s | |

Neither run needed an operator, but for the command that replaces a store. The store in `revert-as-two-are-lost` also stands still for some seconds, so it can notice its revert.
A revert that nobody notices was tried only in one process, as told below.

## What reading the protocol found

Each of these was reproduced at `86ce91bd`, with real voters in one process (`tests/farm/storage/ledger/voters.py`).

| What was done | What happened | Since then |
|---|---|---|
| Two stores were replaced in turn while a third was down. After a write and a power cut, five machines started with the first configuration: that third, two stores with old disks, and both old machines, one of them with no disk. | They started an epoch. A read lacked the acknowledged write, and another write was acknowledged. That breaks S2 and S25 as they are worded. The model has only one replacement. | It was [fixed later](old-machines-that-return-together.md). |
| One store restarted while another was cut off. Then two were lost, one more restarted, and the cut healed. | No write got through in 40 s, though three stores were sure. Two of those had never met, and the model has no strangers. | Writes resumed in 4.6 s at `7297dab3`. |
| On five voters, the link between the leader and a follower was cut, and two others were lost. | No write got through in 40 s. The release before had a test for a dead route there. | Writes resumed in 7.4 s at `7297dab3`. |
| Two stores were lost, a third was cut off for 110 s, and a fourth restarted as the cut healed. | No write got through in 40 s. The stores waited for a fifth. | It was the same at `7297dab3`. The guarantees state it as a limit. |

Six such voters also went through 71 random rounds of cuts, delayed calls and restarts, with either two bad disks or one unnoticed revert. Five clients got 1,638 writes and 1,621 reads answered.
No write was lost, no read was stale, and none of 6,383 refused writes took effect. Writes resumed within 4.4 s of each round's end. Those rounds found none of the four cases above.

## Are the tests as strict?

No check in `chaos/checks` became laxer, and one now counts zones too. These did become laxer, as of `7297dab3`:

- `deaden-a-ledger-route` heals its cut before two stores are lost, and `test_routes.py` lost its case for the ledger's route. That hid the third case above, which has a test again.
- The suite checks the safety of a new epoch on six voters with no crashes, where it allowed any number on five. The check on five allows them again. No test takes out the rule about giving up a start.
- Four expected failures on five voters were deleted or moved to six. Five voters still have such limits, for a pause after two losses and for a short revert.
- `speak-without-tls` calls only five of the six stores.

Most of the launcher's older tests of faults still run on five voters alone.

No promise was removed from the list. V1 gained "or that counts at once", which lets more runs exit with 1. S3 and R15 wait for five stores of six, where they waited for all five.
R16 still says that a paused store never stops voting, though a pause of over 3 s puts it in doubt.

## What was not checked

The other plots, `chaos.sabotage`, the full load, buckets, restores, the upgrade from five stores under load, and separate machines. Spin was not run again.
Nights' verdicts, control runs and the sharing of workers were tried only as far as the load of these runs uses them.

# Five voters lost writes to a short revert

**How it showed.** Three of five voters acknowledged a write. One of them was reverted by two seconds, which it cannot notice, and the other two were lost. It went on with the two laggards, without the write.

**Found by** the model, and admitted since [four of six](../four-of-six.md).

**Cause.** Two quorums of three share only one store.

**Fix.** The quorum is four on five voters too. The model then loses nothing to a revert of any length, even beside a bad disk.
A ledger may still end in writes that three acknowledged, so an epoch still needs proof against every majority. That costs nothing new, and needs no mark on epochs and no new protocol.

We also worked out, on paper, a design that keeps three for when two are lost: three may acknowledge alone once each has known for 5 s that they do.
A store that is reverted to before its fence then revives the old epoch with two laggards, unless starting an epoch waits another 5 s. All of its safety would rest on clocks, so we left it.

**Cost.** Five voters wait while two are lost, until one is back or replaced. That gives up R1 for them. In return, they go on after a pause or restart while one is lost. The fourth sync [cost 0 to 0.8 ms](../four-of-six.md#what-it-costs) on six.

**Tests.** `test_three_of_five_acknowledge_nothing`, and the model's `THE_FOURTH_OF_FIVE` and `PROOF_FOR_A_MAJORITY`.
The tests that lost two of five voters now lose the same two of six. Two expected failures about three of five went with that mode.
The model now shows that the saved list of members is needed on six voters with two replacements. With the list, those bounds lose nothing in 1.8 million states.

# A round moved a host back too soon

**How it showed.** A scenario with `repeat` moved a host and killed a store. Winnow started the store again and moved the host back 0.15 s later. A correct controller had not yet won its lease again, ignored the one announcement, and was blamed for a black hole. So it was at 8c64a323.

**Found by.** An independent check of single runs and searches at 6ab5cabb.

**Cause.** The undoing of a round had only a settle between its recoveries and its moves. The fuzzer waits a third of `grace` there, since no settle shows a timer that is about to fire.

**Fix.** A round with a move and a fault of the controller gets that wait too, before the moves back. It also does if the hosts are home already, since the next round may begin with a move.

**Cost.** Each such round takes a third of `grace` longer on the controller's clock.

**Test.** `test_no_host_moves_right_after_the_recovery_that_undoes_a_round`.

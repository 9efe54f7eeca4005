# An exception in a renumbered lambda is another crash

**Found by** an independent check of the core at 9623d6fa. 8c64a323 has it too. It is still open.

**How it shows.** A new build adds an unrelated lambda to a Java class, and throws the same exception as before. `winnow fixed` is then inconclusive, where it should say that the bug is still there. It does not call the build fixed.

**Cause.** A crash is known by its function, and javac numbers lambdas and anonymous classes: `lambda$port$0` becomes `lambda$port$1`.

**Why it stays.** Without the number, all of a method's lambdas, and the `run` of all of a class's anonymous classes, would be one function. A search could then certify another bug, which is worse than a check that cannot tell. Dropping it only between different builds was not built, for lack of time.

**Test.** `test_an_exception_in_a_lambda_that_javac_has_renumbered_is_the_same_crash`, which is expected to fail.

**Later.** Names are now compared without the lambda's number.

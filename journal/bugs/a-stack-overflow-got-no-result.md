# A stack overflow in a mutual recursion got no result

**How it showed.** One input began an endless recursion through five functions of C, and a handler logged `backtrace`. It crashed in every replay, but only 2 of 10 counted, and `minimize` gave no result. 8c64a323 had certified it. Java and AddressSanitizer each named three different functions in ten runs of such a program, and 8c64a323 goes by those names too.

**Found by.** An independent check of the search at 6ab5cabb, and runs of the other two after it.

**Cause.** A crash is known by its innermost function. In an overflow that is whichever meets the stack's end, which the random layout of memory or the JIT decides.

**Fix.** After a segfault, a `StackOverflowError` or a sanitizer's `stack-overflow`, a stack is a recursion if most of its frames come twice, and its outermost one too. The crash notes that recursion's own functions, and two crashes are the same if one has all those of the other. So it is for a thread that dies of such an error. No name changes.

In the first form one shared function was enough. An independent attempt to break it certified another recursion that went through the same dispatcher, and another segfault whose handler printed its stack twice. Both are mended. So is a third case, two NULL pointers in functions below one deep walk: a bare segfault now counts as an overflow only if it comes in a function of the cycle.

**What was not chosen.** To ignore the function of an overflow, which would make all of them one. To name it by the least function of its cycle, which stored results would no longer match.

**Cost, and what is left.** Two segfaults are one if both are in functions of one recursion that is deeper than their handler prints, as they were at 8c64a323. A segfault of an overflow that comes now in a helper and now in the cycle is still two crashes. A handler that prints less than about one and a half turns of the cycle shows no recursion. The list of bugs can give an overflow an entry for each name, and a stored recording has noted no functions.

**Test.** `test_a_stack_overflow_is_known_by_its_recursion_wherever_in_that_it_comes` and the tests after it.

**Later.** [A crash is read from its process](../a-crash-is-read-from-its-process.md) has what was done about the rest.

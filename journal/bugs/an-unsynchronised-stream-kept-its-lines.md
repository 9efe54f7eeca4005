# A C++ stream that was not synchronised kept its lines

**How it showed.** A forbidden line on `std::cout` passed after `sync_with_stdio(false)`.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** The stream then has a buffer of its own, which C's line buffering does not reach.

**Fix.** The preloaded library makes that call do nothing, as the standard allows.

**Test.** `test_a_cpp_program_cannot_give_its_output_a_buffer_of_its_own`.

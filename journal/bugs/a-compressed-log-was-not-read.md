# A log that was compressed, copied or moved before it was read lost lines

**How it showed.** A forbidden line passed if its file was compressed, moved to another folder, or copied and emptied between two looks.

**Found by.** An independent attempt to break the fix for rotated logs.

**Cause.** Only plain files beside the log were read, and a copy was taken to hold nothing new.

**Fix.** The open file's name in `/proc` shows the folder to which it was moved. Each new copy is compared with the sizes and checksums of what has been read, and its rest is searched. Those lines come out of order, so a judged state among them takes the verdict. So does a file in a format that Python cannot unpack. A file that is made and deleted between two looks, with no copy, leaves no sign.

**Test.** `test_a_log_that_is_compressed_copied_or_moved_between_two_looks_is_read_or_known_not_to_be`.

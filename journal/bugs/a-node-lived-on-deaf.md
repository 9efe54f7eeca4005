# A node lost the bus and lived on, or died of one connection or one message

**How it showed.** After one TCP reset during its login, a worker never dialled again, logged nothing, and stayed alive. Once that was mended, a greeting that was cut short or garbled
ended the whole node instead. So did a message that was too large for the bus, which one hostile bundle could bring about on every worker.

**Found by.** An independent review of `422eb5c`.

**Cause.** `StoreBus.run` expected only the errors that NATS's client documents, and nothing watched its task. `publish` let the client's errors out, though it promises never to fail.

**Fix.** Every long-lived task is started through `farm/tasks.py`, and the process ends if one does. Any error of one connection now costs only that connection. `publish` drops
a message that it cannot send, and logs one that is too large. An answer on a store's port that cannot be decoded counts as a store that fails, where it ended whoever had asked. A blob server that stops working before its first answer is replaced, like one that hangs later.

**Test.** `tests/farm/storage/access/test_bus.py`, `tests/farm/storage/access/test_calls.py`, `tests/farm/test_tasks.py`, and `tests/farm/storage/ledger/test_hangs.py::test_a_blob_server_that_hangs_before_its_first_answer_is_replaced`

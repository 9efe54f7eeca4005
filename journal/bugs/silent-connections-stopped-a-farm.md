# Silent connections stopped coordinators and stores

**How it showed.** With a soft limit of 1,024 open files, 1,030 connections that sent nothing kept every client out of a coordinator. At the stores' ports they made the farm refuse uploads. They needed no token.

**Found by.** An independent check of the limits at 8211b88c.

**Cause.** No server limited the wait for a first request, or the number of its connections. Only workers raised their limit on files.

**Fix.** The coordinators' ports and both HTTP ports of a store share `farm/runtime/connections.py`, and every node raises its limit. NATS already closes a connection that does not log in. See [the design](../bounds-for-each-client.md).

**Test.** `tests/farm/test_connections.py`.

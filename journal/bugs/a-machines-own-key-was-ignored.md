# A revoked machine went on certifying results, under the server's key

**How it showed.** A workers' machine was added to a farm of `winnow up` with `configure --workers`, and later revoked. It then made all the replays of a new trace, and certified the result.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** `winnow up` kept the key of its own workers in `worker.json`, which every machine is given, and a worker preferred that to its `machine.key`.

**Fix.** No key is written to `worker.json`. The server's is in `config/machine.key`, to which `up` and `configure` move it in an earlier farm. A machine's own key comes first, even beside an earlier `worker.json`.

**Test.** The first two of `tests/farm/operate/test_secrets_of_nodes.py`.

**Cost.** A machine that was given an earlier `worker.json` still has the server's key, until the secrets are rotated.

# Tokens, names and secrets on a running farm

Small decisions, made when the farm had to be installed by someone else.

**Tokens** were lines in the coordinators' file, so revoking one took three restarts. They are now a log in the ledger, as hashes. Reading
that log for every request would be exact, but the farm's page and its metrics must answer without a quorum, when they matter most. So each
coordinator reads it every 1.5 s. A request that changes something is judged by news at most 3 s old, and one that only reads by whatever
is known. The client chooses the secret, which makes a repeat after a lost answer harmless.

**Workers by name.** A worker calls only one coordinator, so none knew them all. Passing names on in the coordinators' bulletins would have
put 600 names into a message that goes out ten times a second. Each worker now says its name to all of them every 5 s: 120 small messages a
second. Only new names go into the ledger.

**New secrets need a full stop.** A NATS cluster has one password for its routes, so old and new stores cannot talk. Accepting two of everything for
a while would take three rolling restarts and more code in four servers. A cold start takes a few seconds and loses nothing, so we stop and start.

**The demo's controller** is installed as data beside the package, so that `src/` still knows no controller.

## What trying it showed

- The test of a rolling upgrade hung: under load no store ever called itself whole. See [Blobs without consensus](blobs-without-consensus.md#what-failed).
  Every earlier test had asked on an idle farm.
- The playbook was run under a real systemd, in a Debian 12 root on one one-core machine, with TLS and every role. It has not been run over SSH, nor on Ubuntu.
- From the wheel, through pipx, Winnow takes 264 MB, where `make install` used to build 663. `winnow demo` took 113 s on two cores with Python 3.13.

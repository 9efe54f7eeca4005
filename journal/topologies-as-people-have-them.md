# Topologies as people have them

## The problem

No file of another tool loaded. Even after conversion, parallel links ruled out 96 of the 276 networks of the Internet Topology Zoo.

## Decisions

**One intermediate form.** Each reader gives named nodes and cables, and one module numbers them. The result is then checked as if it had been Winnow's own JSON, so no format has checks of its own.
NetworkX reads GraphML and GML, pydot reads DOT, and PyYAML reads containerlab. NetworkX refuses parallel edges in GML that are not declared, so the reader declares them.
DOT's subgraphs and groups are walked by the reader, since a cable that is silently left out is worse than a refusal.

**A link is still named by its two switches.** An optional `a_port` picks one of several. Numbering links would have changed every stored scenario and witness.
The price is that a witness says `link 1-2` for any of them, and that `hitless` takes a fault of one to touch the others.

**A host on several ports is an active-backup bond that takes frames on every port.** With a hash over its ports, a controller that learns one place for each host would be blamed.
If it took frames on its active port only, so would one that delivers to either. A file has a row for each port, so controllers meet no new key.

**IPv6 hosts are refused by name.** They would need neighbour discovery and a second kind of frame in every invariant.

## Checks

One small file of each format was saved in 114 ways, such as with a byte-order mark or Windows' line ends. None was misread or crashed the reader.
Two messages did not name their cause, and were changed: "must be a whole number, not a number", and two rows of one host whose names differed invisibly.
No file of the Zoo itself was at hand.

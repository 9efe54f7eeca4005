# Careless commands were carried out that Open vSwitch refuses

**How it showed.** Most of 3,000 short runs of generated, careless commands ended in a difference between the two switches. 616 set a field that their match did not guarantee, and Open vSwitch then forwarded nothing.

**Found by.** An independent check against the specifications at 8c64a323, with 50 cases, and then the generator in `tests/fabric/careless.py`.

**Cause.** The older generator made only commands that both switches accept.

**Fix.** The switch refuses actions on headers that may be missing, ICMP of the other IP version, watches in groups that do not watch, faulty instructions or buckets in a delete, and a flow-mod with a buffer. A bucket that sets a VLAN id adds a tag, and a packet-out from the controller to `IN_PORT` goes nowhere. In 6,000 runs, what remained is in [the table of differences](../../docs/switch.md#compared-with-open-vswitch), but for two quirks of Open vSwitch: it loses a select group's frame whose `in_port` does not exist, and refused one delete in all tables with `EPERM`.

**Cost.** A controller that works only on more lenient switches now fails, with a warning that names its entry. Some tests of the invariants had such entries, and gained the missing match.

**Test.** `test_careless_commands_are_refused_alike_or_forward_alike`.

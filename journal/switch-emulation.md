# A switch that is cheap, and that behaves like a real one

**The problem.** All of Winnow may spend 50 microseconds on an event, and most events are a switch's messages. The
quickest library codec parsed 25,000 flow-mods a second, 40 microseconds each, so the codec had to be ours. That leaves
nobody else to have found its bugs.

## Cheap

- All the fields of a frame are packed into one Python integer, and a match is a value and a mask. Matching, overlap and
  "is narrower than" are one expression each. A table is a dictionary for each mask in use.
- A controller sends the same matches, instructions and probes again and again, so parsing is cached on their bytes.

`python -m bench.fabric`, microseconds of CPU for one message through `Network.receive`, on `fat-tree:400`. The ranges
are over three runs on a machine with a load of 20 to 28 on 32 cores.

| Flow-mod | Barrier, echo | Role | Port descriptions | Flow statistics, 32 entries | Packet-out over a link |
|---|---|---|---|---|---|
| 7 to 11 | 1.5 to 2.7 | 2.8 to 4.3 | 7 to 13 | 46 to 61 | 12 to 16 |

The aim was 8 for a typical message. Flow-mods sit on that line, and the last three kinds are over it. Building the 400
switches takes 5 ms (47 at worst).

One round of tuning was half wasted. Caching each port's description about halved that reply, and caching parsed probes
took a quarter off a packet-out. Replacing an entry in place, in one pass, made no difference that the noise let us see.

## Like a real one

The same bytes go to our switch and to Open vSwitch 3.1, over its management socket and its dummy ports. We expected to
have to use `ofproto/trace`; but a packet-out to `TABLE`, followed by a marker frame to every port, gives the very bytes
that leave, checksums included, with no waiting. What the comparison found:

| Difference | Whose fault | What we did |
|---|---|---|
| Re-adding an identical entry with `CHECK_OVERLAP` was refused | ours | it replaces the entry |
| A checksum of 0xffff became 0 when some other header was rewritten | ours | a checksum whose data is unchanged is left alone |
| A modify that selects nothing, and names a missing group, was refused | either is allowed | as Open vSwitch: no error |
| After a table miss or an expired TTL, Open vSwitch carries out the action set | theirs: the specification drops | we drop; the test keeps a table-miss entry in later tables, and TTLs high |
| Open vSwitch aborts on an assertion when a group is deleted that one entry names twice | theirs | the test never does that |
| An all-zero ICMP message whose type is changed and changed back gets checksum 0, which is invalid | theirs (3 of 110 seeds) | the test's ICMP messages have an identifier |
| Flow-removed messages seemed to go missing | the test's: Open vSwitch sends them a little later | the test waits for them |

Hypothesis found that the drop-eligible bit of a VLAN tag was lost on the way through a switch. A test with a chain of
2,000 groups showed that looking for loops on every group add was quadratic; only a modify can close a loop.

Four lines of the tables, the action set, the checksums and the packet-in were broken one at a time, and the comparisons
with Open vSwitch and tshark caught all four.

Unmodified Faucet 1.10.12 (with and without table features) and `ovs-testcontroller` then ran with no warning.

## Hosts answer ARP

Hosts were mute at first. But then a controller that misses the one gratuitous ARP of a move, because the message was
dropped or the switch was rebooting, can never find the host again, and no controller could pass. Real hosts answer ARP,
and real controllers probe for them, so ours answer too.

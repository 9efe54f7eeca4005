# Lossy links

## The problem

A link could be down or silent, but not lose only some frames. That is what makes a link-state protocol repeat its updates, and an adjacency flap in one direction. A replay must lose the same frames, or such a failure never comes back.

## Which frames are lost

These were weighed by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| `netem` on the far end | Its losses are the kernel's own, and this machine's kernel lacks it |
| A random stream for each link | One more Hello before an update shifts every later loss |
| Record each loss, and replay it as a `drop` | An outage of a minute would be hundreds of inputs, and a lost TCP segment is no message |
| Every second frame | A protocol that repeats each message once never notices |
| **A hash of the port, the sort of message and its count since the fault began** | The third update is lost in each run, however many Hellos come between. The fault stays one input |

Segments of TCP, and the frames between emulated switches, are all of one sort. Winnow repeats a lost segment by the daemons' clock, as it does on a silent link. ARP and neighbour discovery always cross between routers, since a kernel repeats those in real time.

## When it is judged

No protocol promises anything while its neighbour comes and goes at random. So nothing is judged until `link-up`, as with a slow channel, and the fuzzer ends the fault before its next settle. A search tries `link-down` and `link-silent` in its place.

[Five fabrics](an-hour-of-each-fabric.md) were fuzzed with it for over half an hour each. It brought no false alarm, and found no bug of its own.

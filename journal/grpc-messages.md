# gRPC messages

**The problem.** On a gRPC port each frame of HTTP/2 was an event. One call to etcd gave at least five, with window updates and pings among them. Those fall differently in each run,
so an ordering that named one could lapse, and a `hold` could be spent on a ping.

| Question | Options | Chosen |
|---|---|---|
| A message in several frames | collect it, and pass it on whole; or pass the early frames on, and let the last be the event | The second. A sender stops when its window is used up, and the receiver widens that only for bytes that it has got. So to collect a long message would deadlock. Holding the last frame holds the message |
| Several messages in one frame | one event; or cut the frame | Cut it. Flow control counts no frame's head, so both ends count as before. This is the one place where a framing changes the bytes on the wire |
| When to decode | when a trace is shown; or as the message passes | As it passes, into the label. A scenario's `contains` then finds a field with no new key, and no reader has to put frames together again. It costs up to 400 characters of the trace for each message |
| A new framing `grpc` | | No. A call's `content-type` says whether it is gRPC, so target files stay as they are |

A test puts 300 kB through a real etcd, and holds a later call by its key. What this gains in a search was not measured, since no sample controller speaks gRPC: Osprey uses etcd's JSON gateway.

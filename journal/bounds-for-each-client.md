# Bounds for each client

**The problem.** An independent check at 8211b88c stopped coordinators in three ways: with [slow uploads](bugs/slow-uploads-shut-everyone-out.md), [stalled downloads](bugs/stalled-downloads-filled-a-coordinator.md) and [silent connections](bugs/silent-connections-stopped-a-farm.md). In each, a client decided for how long something was held that all clients share.

**The rule.** What is held for as long as a client likes is charged to that client. What is shared is held only for as long as the farm takes.

## Uploads

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| A fixed part of the 320 MiB for each token | One legal trace has 256 MiB |
| Charge the bytes as they come | A sender can send 250 MiB at once, and trickle the rest |
| Cancel the upload of whoever holds most | Two slow, honest uploads of 256 MiB cancel each other for ever |
| **Let a body arrive in a file if memory is short, and take the shared room afterwards** | Chosen |

A team's admin can make any number of tokens, so a team has a bound too. Bodies of up to 64 KiB do not count against it, or three tokens of the team `default` could keep out their own revocation.

## Connections

A fixed number for each token would refuse an honest burst, in which thousands of clients share one token, while the server had room. So nobody is refused. A full server closes the oldest connection of the team, and within that the token, that has most.

Deadlines are counted in the server's own ticks. By a clock, a coordinator that had been paused would drop every client as it woke.

## Answers

The charge is made where the server sends, so it covers every route and page. That is too late for the memory that it takes to make an answer, so the few routes with large answers also let each token make eight at a time.

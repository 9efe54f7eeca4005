# A burst is not an outage

**Problem.** An independent check at 984b4db8 sent 400 uploads to one coordinator at once, and none was saved. Of 1,600, all but one were told "0 of 6 stores are serving", which clients take as final, while every store was sound.

**Causes.** Each request proved by itself that the stores could save, with calls to all of them, before any limit applied. The coordinator then fell so far behind that the stores' reports lay unread for over 2 s, and it took its own lateness for their silence.

| Option | Outcome |
|---|---|
| Apply the intake's limit before the proof | That check's rough patch saved 144 of 1,600. Not chosen: `/v1/ready`, which every client asks before a retry, would still make a proof each |
| **Requests share one proof, which began after each of them came** | Of 400, 144 are saved and 256 get 429 |
| **A coordinator whose event loop has lost 1 s of the last 4 says `busy`, and never `refused`** | Of 1,600, all get 429, and none 503 |

These are single runs of the check's script, with six stores and two coordinators on three cores of a busy machine, and with both chosen changes in place. The second run's refusals all came from the overload rule.

The client used to give up after a minute, and at once if no coordinator answered within 3.6 s. It now waits for a minute for one that has taken its connection, and for ten while the farm says that it is busy, with pauses of up to 8 s. So 400 clients that sent to one coordinator at once, over TLS, had all their traces saved in 46 s. A run with 1,000 shared its three cores with a second farm, and was stopped after 200 s with 639 saved.

**Cost.** During a true outage, an overloaded coordinator says `busy` too, so a client hears of the outage later. A command takes a minute, and not 4 s, to give up on a farm whose coordinators are all frozen.

**Ready too early.** `/v1/ready?to_write=true` asked only the stores, so a restarted coordinator drew clients while it was still reading the jobs. It now reads those first.

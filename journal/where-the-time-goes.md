# Where the time of the main job goes

## The question

On 600 workers the slowest of 40 searches took 110 to 126 s at `984b4db8`, where the target is 35 s, and uploads fell a minute behind. Nobody measured what the machines did meanwhile.
Were they computing, sending, on disk or waiting? Why were the last jobs last, and how far is that from what the hardware allows?

One machine of 32 cores cannot say. There 40 searches queue for the cores, and the stores and coordinators share them with the replays. So this needs the main job at full size, on separate machines.

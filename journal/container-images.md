# Container images

**The problem.** Many controllers ship only as an image and a Compose file. Entering an unpacked image with `bwrap` passed `winnow check`, but could not run on a worker, where a controller may make no namespace.

**The design.** The layers are merged into an ordinary bundle, so fetching, checking and repair needed no change. The reaper, which still has its rights in the run's namespaces, enters an overlay of that bundle just before it gives them up.

| Option | Why not |
|---|---|
| Call umoci, skopeo or a runtime | Every developer and worker would need it, and a runtime needs the rights that the sandbox withholds. |
| Unpack the layers on disk, and pack that folder | A link in one layer can lead the next layer's files out of the folder. Merging names in memory cannot. |
| One overlay layer for each image layer | Builds would share their base, but whiteouts would need devices or extended attributes in the archive. So each build stores the whole image again. |
| Make the mounts once for the run | A wiped disk replaces `{state_dir}`, and the old mount would show the deleted folder. They are made at each start. |

**What went wrong.** umoci leaves out the padding after a layer's last file, which Python's `tarfile` refuses. Hand-made test archives had not shown that. The image's environment was also searched for placeholders at first.

**The main job.** Kestrel with its bugs on ran from an image of 85 MB that umoci had made, on `fat-tree:20` and two cores of a busy machine. The failures of seeds 31001 to 31003 were certified with 3 events each, in 22, 30 and 23 s.
The same seeds without the image gave other traces, of which one took 57 s and two had no result in 90 s. So these runs show that it works, and say nothing of its cost.

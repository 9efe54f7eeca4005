"""What a client does with a farm's bugs and workers: replays them on new builds, and bisects."""

"""Uses a farm's workers to replay its known bugs on new builds, and to bisect new bugs."""

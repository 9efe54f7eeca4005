"""The farm, which fuzzes controllers and minimizes failing traces on a cluster of machines."""

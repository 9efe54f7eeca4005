"""A whole night on a farm, with all of a controller's bugs on, and a check of its list of bugs."""

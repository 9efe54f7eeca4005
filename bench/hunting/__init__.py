"""How soon a night finds each of a controller's bugs, with all of them on at once."""

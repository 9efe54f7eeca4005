"""The page of one bug. `explanation` works out what it shows, and `render` turns that into HTML."""

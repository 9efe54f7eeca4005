"""Many runs that learn from each other, on a farm or on one machine. Start at book.py."""

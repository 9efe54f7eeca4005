"""What a coordinator does with each kind of job that it holds. Start at base.py."""

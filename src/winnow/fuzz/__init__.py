"""Chooses inputs. No I/O."""

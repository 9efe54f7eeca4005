"""The one interpreter of scenarios. Recording, fuzzing and replaying all go through it."""

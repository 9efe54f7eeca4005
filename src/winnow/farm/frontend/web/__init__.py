"""The pages that every coordinator serves. They load nothing from anywhere else."""

"""A worker: asks for tasks, and runs them in a sandbox. It holds nothing that matters."""

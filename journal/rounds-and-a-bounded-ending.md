# Rounds, and a bounded ending

"""`python -m winnow`, where the command is not on the path."""

from winnow.cli.main import main

main()

"""Breaks a farm under load, records what its clients see, and checks that against each promise.

The check knows the farm only as its users do: by its commands, its HTTP API and its documents.
It imports nothing from `winnow.farm`. docs/guarantees.md lists the promises.

    load, audit    clients that send requests, and write down every answer
    nemesis        chooses from `faults`, and carries them out on the machines of a `lab`
    plots, aimed   faults that take the whole farm, each at some promise's weakest moment
    history        all that was written down
    checks         read the history afterwards, and nothing else
    sabotage       breaks the farm on purpose, to show that each check can fail
"""

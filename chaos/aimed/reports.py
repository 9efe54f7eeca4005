"""A job loses its coordinator between one result and the next.

A short search reports once, which leaves `results-never-grow` little to judge. When a search
reports along the way is its own affair, so this plot submits ever longer ones until one does.
"""

import time

from chaos import material
from chaos.client import Client
from chaos.stage import Stage

_WIRES = (10, 20, 40)
_PATIENCE_S = 240  # for each job


def take_over_between_two_results(stage: Stage) -> None:
    with stage.load.guest("plodder") as client:
        for wires in _WIRES:
            label = f"{client.name}-{wires}"
            data = stage.load.plant(material.tripwire_specimen(client.rng, wires, flaps=60), label)
            if len(_results_of(stage, client, data, label)) > 1:
                return


def _results_of(stage: Stage, client: Client, data: bytes, label: str) -> set[str]:
    deadline_s, job, results = time.monotonic() + _PATIENCE_S, None, set[str]()
    while time.monotonic() < deadline_s and len(results) < 2:
        job = job or client.submit(data, label, label).job
        status = client.poll(job).status if job else None
        if job and status and status.result and status.result not in results:
            results.add(status.result)
            client.examine(job, data)
            owner = (status.owner or "").rpartition("-")[0]
            if len(results) == 1 and status.is_open:
                with stage.killed([each for each in stage.lab.coordinators if each.name == owner]):
                    stage.wait(0, 2)
        if status and not status.is_open:
            return results
        time.sleep(0.3)
    if job:
        client.cancel(job)
    return results

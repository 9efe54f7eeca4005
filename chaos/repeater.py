"""A client that sends its keys again: with other content, or long after the job has moved on."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from chaos import material
from chaos.client import Client
from chaos.history import Call, Launched, Planted, Recorder
from chaos.material import Specimen
from chaos.rhythm import Rhythm


class Repeater:
    def __init__(
        self,
        rhythm: Rhythm,
        recorder: Recorder,
        traces: list[str],
        specimen: Specimen,
        starts: Path,
    ) -> None:
        self._rhythm = rhythm
        self._recorder = recorder
        self._traces = traces
        self._specimen = specimen
        self._starts = starts

    def run(self, client: Client) -> None:
        for key in self._rhythm.keys(client):
            for act in (self._trace, self._replays, self._campaign, self._night):
                act(client, f"{key}{act.__name__}")
                if self._rhythm.is_over.wait(client.rng.uniform(0, 10)):
                    return

    def _trace(self, client: Client, key: str) -> None:
        data = self._plant(key)
        if self._rhythm.insist(client, lambda: client.submit(data, key, key).call):
            client.reuse_key("traces", self._plant(f"{key}-other"), key)

    def _replays(self, client: Client, key: str) -> None:
        trace = client.submit(self._plant(key), f"{key}-trace", None).trace
        self._traces += [trace] if trace else []
        build = client.lend_build(msgspec.json.encode(self._specimen.target(key, self._starts)))
        if not (trace and build):
            return
        wanted = {"trace": trace, "times": 2, "build": build}
        request = msgspec.json.encode(wanted)
        for job in self._launch(client, partial(client.start_replays, request, key)):
            client.reuse_key("replays", msgspec.json.encode(wanted | {"times": 3}), key)
            for look in (client.poll, client.poll, client.rng.choice((client.poll, client.cancel))):
                self._rhythm.is_over.wait(client.rng.uniform(0, 2))
                look(job)
                client.repeat("replays", request, key, job)

    def _campaign(self, client: Client, key: str) -> None:
        request, count = material.campaign_request(key, client.rng)
        if self._launch(client, partial(client.launch, request, key, key, count)):
            other, _ = material.campaign_request(f"{key}-other", client.rng)
            client.reuse_key("campaigns", other, key)

    def _night(self, client: Client, key: str) -> None:
        request = material.night_request(key, 1, client.rng)
        for job in self._launch(client, partial(client.start_night, request, key, key)):
            client.reuse_key("nights", material.night_request(f"{key}-other", 1, client.rng), key)
            client.poll(job)
            client.repeat("nights", request, key, job)

    def _plant(self, label: str) -> bytes:
        self._recorder.add(Planted(label, self._specimen.cause, self._specimen.is_certain))
        return self._specimen.labelled(label, self._starts)

    def _launch(self, client: Client, start: Callable[[], Launched]) -> set[str]:
        jobs: set[str] = set()

        def send() -> Call:
            answer = start()
            jobs.update(answer.jobs)
            return answer.call

        self._rhythm.insist(client, send)
        return jobs

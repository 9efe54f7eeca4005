import pytest

from winnow.farm.dispatch.worker_time import WorkerTime


def test_time_is_divided_by_how_long_tasks_were_waiting() -> None:
    worker_time = WorkerTime(looks_per_call=4)
    for _ in range(3):
        worker_time.look(waiting_tasks=0, idle_workers=10)
    worker_time.count({"load": 1.0, "idle": 8.0})
    worker_time.look(waiting_tasks=5, idle_workers=10)
    assert worker_time.seconds == pytest.approx(
        {
            ("load", "waiting"): 0.25,
            ("load", "none"): 0.75,
            ("idle", "waiting"): 1.0,
            ("idle", "outnumbered"): 1.0,
            ("idle", "none"): 6.0,
        }
    )

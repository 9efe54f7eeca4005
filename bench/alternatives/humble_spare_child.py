"""Becomes a child, doing its imports only while the core has nothing else to do.

Priority belongs to a thread, and an unprivileged one can never get it back. So a thread of its own
does the imports, and the main thread, from which the controllers inherit, stays as it was.
"""

import importlib
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

_CHILD = "winnow.farm.worker.child"


def _import_humbly() -> None:
    with suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    importlib.import_module(_CHILD)


if __name__ == "__main__":
    importer = threading.Thread(target=_import_humbly)
    importer.start()
    importer.join()
    # `join` returns a moment before the kernel's thread has ended.
    while Path(f"/proc/self/task/{importer.native_id}").exists():
        time.sleep(0.001)
    importlib.import_module(_CHILD).main()

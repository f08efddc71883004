"""Imports slow modules on demand, also beside a fork and while the interpreter exits."""

import atexit
import os
import sys
import threading
from typing import Any, Final

# A fork waits for it. Its child would wait forever for an import that another thread has started.
_IMPORT_LOCK: Final = threading.RLock()
_MODULES: Final[dict[str, Any]] = {}


def import_module(name: str) -> Any:
    """Return the top-level module `name`, and import it if necessary."""
    if name not in _MODULES:
        with _IMPORT_LOCK:
            _MODULES[name] = __import__(name)
    return _MODULES[name]


def get_imported_module(name: str) -> Any:
    """Return the module `name`, or None if the program has not imported it."""
    return import_module(name) if sys.modules.get(name) else _MODULES.get(name)


os.register_at_fork(
    before=_IMPORT_LOCK.acquire,
    after_in_parent=_IMPORT_LOCK.release,
    after_in_child=_IMPORT_LOCK.release,
)
# The interpreter empties `sys.modules` before it calls the `__del__` of global objects.
for _name in ("cftime", "ctypes", "json", "numpy", "pandas", "xarray"):
    atexit.register(get_imported_module, _name)

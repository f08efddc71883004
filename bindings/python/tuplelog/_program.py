"""Lists the files that the interpreter has loaded, which a job pins at its open or later."""

import contextlib
import os
import sys
import time
import traceback
import types
import zipimport
from collections.abc import Sequence
from importlib.machinery import PathFinder
from typing import ClassVar, Final

from tuplelog._frames import list_current_frames

# A newer module may be generated, and so be written again by another member of the group.
_MAX_GENERATED_AGE_SECONDS: Final = 3600


def _list_directories() -> list[str]:
    """Return the directories to which a loaded path may be relative, the oldest first."""
    directories = [os.environ.get("PWD", "")]
    with contextlib.suppress(OSError):
        directories.append(os.getcwd())
    return list(filter(os.path.isabs, directories))


# A program may change its directory before it opens.
_IMPORT_DIRECTORIES = _list_directories()


def _resolve_path(path: object) -> str | None:
    """Return None for a name that is no file, such as `<stdin>`."""
    if not isinstance(path, str) or path.startswith("<"):
        return None
    if os.path.isabs(path):
        return path
    directories = _IMPORT_DIRECTORIES + _list_directories()
    candidates = (os.path.join(directory, path) for directory in directories)
    return next(filter(os.path.isfile, candidates), None)


def find_module_file(module: object) -> str | None:
    """Return the path of the file or archive of `module`, without running any of its code."""
    if not issubclass(type(module), types.ModuleType):
        return None
    # Reading an attribute would load a lazy module.
    attributes = types.ModuleType.__getattribute__(module, "__dict__")
    loader = attributes.get("__loader__")
    path = loader.archive if type(loader) is zipimport.zipimporter else attributes.get("__file__")
    return _resolve_path(path)


def _list_running_files() -> dict[str, str]:
    """Name each file on a stack, because `runpy` or a loader runs one outside `sys.modules`."""
    stacks = map(traceback.walk_stack, list_current_frames())
    return {
        path: f"{frame.f_globals.get('__name__')} ({os.path.basename(path)})"
        for stack in stacks
        for frame, _ in stack
        if (path := _resolve_path(frame.f_code.co_filename)) and os.path.isfile(path)
    }


class _ImportTimer:
    """A finder that finds nothing. A file that is older than its import has the loaded version."""

    start_times: ClassVar[dict[str, float]] = {}
    # The contents of each new source file at its import, by path, until the next call.
    sources: ClassVar[dict[str, bytes]] = {}

    @classmethod
    def find_spec(cls, name: str, path: Sequence[str] | None = None, target: object = None) -> None:
        start_time = cls.start_times[name] = time.time()
        # The finders that follow report any error.
        with contextlib.suppress(Exception):
            spec = PathFinder.find_spec(name, path)
            origin = spec.origin if spec else None
            if origin and origin.endswith(".py"):
                cls.sources.pop(origin, None)
                if start_time - os.stat(origin).st_ctime < _MAX_GENERATED_AGE_SECONDS:
                    with open(origin, "rb") as file:
                        cls.sources[origin] = file.read()


def start_import_timer() -> None:
    if _ImportTimer not in sys.meta_path:
        sys.meta_path.insert(0, _ImportTimer)


def list_modules() -> list[tuple[str, str, float | None, bytes | None]]:
    """Return the name, path, import time and imported source of each module but the main one."""
    modules = sys.modules.copy()
    main = modules.get("__main__")
    return [
        (str(name), path, _ImportTimer.start_times.get(name), _ImportTimer.sources.pop(path, None))
        for name, module in modules.items()
        if module is not main and (path := find_module_file(module))
    ]


def list_loaded_files() -> tuple[str | None, list[tuple[str, str]]]:
    """Return the path of the main script, and the name and the path of each other module."""
    modules = sys.modules.copy()
    main = modules.get("__main__")
    paths = {
        name: find_module_file(module) for name, module in modules.items() if module is not main
    }
    main_path = find_module_file(main)
    known_paths = {main_path, *paths.values()}
    paths |= {name: path for path, name in _list_running_files().items() if path not in known_paths}
    return main_path, [(str(name), path) for name, path in paths.items() if path]

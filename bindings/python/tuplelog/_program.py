"""Lists the files that the interpreter has loaded, which a job pins at its first open."""

import os
import sys
import types
import zipimport


def find_module_file(module: object) -> str | None:
    """Return the path of the file or archive of `module`, without running any of its code."""
    if not issubclass(type(module), types.ModuleType):
        return None
    # Reading an attribute would load a lazy module.
    attributes = types.ModuleType.__getattribute__(module, "__dict__")
    loader = attributes.get("__loader__")
    path = loader.archive if type(loader) is zipimport.zipimporter else attributes.get("__file__")
    return path if isinstance(path, str) and os.path.isabs(path) else None


def list_loaded_files() -> tuple[str | None, list[tuple[str, str]]]:
    """Return the path of the main script, and the name and the path of each other module."""
    modules = sys.modules.copy()
    main = modules.get("__main__")
    paths = {
        name: find_module_file(module) for name, module in modules.items() if module is not main
    }
    return find_module_file(main), [(str(name), path) for name, path in paths.items() if path]

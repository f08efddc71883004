"""Probes try one documented behaviour each, and raise an exception if the documentation is false.

Each module in `PROBE_GROUPS` runs on a cluster of its own.
"""

import importlib
from collections.abc import Callable

from audit.probes.space import Space

PROBE_GROUPS = (
    "api",
    "parking",
    "network",
    "disks",
    "jobs",
    "restores",
    "checkpoints",
    "collectives",
    "groups",
    "variables",
    "rescue",
    "program_changes",
    "replays",
    "generations",
    "aging",
)


def find_probes(group: str) -> dict[str, Callable[[Space], None]]:
    members = vars(importlib.import_module(f"audit.probes.{group}"))
    return {name: probe for name, probe in members.items() if name.startswith("probe_")}

"""One member of an ensemble of the Veros ocean model. It knows nothing of tuplelog."""

from pathlib import Path
from typing import Any, Final

import numpy
from numpy.typing import NDArray
from veros import restart
from veros.setups.acc_basic import ACCBasicSetup

STEPS_PER_CYCLE: Final = 2
PERTURBATION_KELVIN: Final = 0.1
# The fraction of its difference from the ensemble mean that a member loses in each cycle.
RELAXATION_FACTOR: Final = 0.05

Field = NDArray[numpy.float64]


class Member:
    """The channel model `acc_basic`, with a perturbation of its initial temperature."""

    def __init__(self, index: int) -> None:
        self._index = index
        self._setup = ACCBasicSetup(override={"restart_output_filename": None})
        # No diagnostics: Veros appends to their files, which a replay would do twice.
        # `after_timestep` is a routine that does nothing.
        self._setup.set_diagnostics = self._setup.after_timestep
        self._setup.setup()
        self._state = self._setup.state
        shape = self._state.variables.maskT.shape
        noise = numpy.random.default_rng(index).normal(0, PERTURBATION_KELVIN, shape)
        self._add_temperature(noise)

    @property
    def cycle(self) -> int:
        """The number of completed cycles. A restart file has the time, but not the step count."""
        step_count: int = round(float(self._state.variables.time) / self._state.settings.dt_tracer)
        return step_count // STEPS_PER_CYCLE

    def compute_forecast(self) -> Field:
        """Advance by one cycle, and return the temperature."""
        for _ in range(STEPS_PER_CYCLE):
            self._setup.step(self._state)
        variables = self._state.variables
        return numpy.array(variables.temp[..., variables.tau])

    def assimilate_forecasts(self, forecasts: list[Field]) -> None:
        """Relax the temperature towards the mean of `forecasts`, which has one for each member."""
        difference = numpy.mean(forecasts, axis=0) - forecasts[self._index]
        self._add_temperature(RELAXATION_FACTOR * difference)

    @property
    def snapshot_name(self) -> str:
        return f"member-{self._index}.{self.cycle:04}.nc"

    def write_snapshot(self, path: Path) -> None:
        """Write one NetCDF file for this cycle."""
        snapshot = self._state.diagnostics["snapshot"]
        snapshot.output_path, snapshot.output_frequency = str(path), 1
        snapshot.output(self._state)
        snapshot.output_frequency = None

    def write_restart(self, path: Path) -> None:
        self._set_settings(restart_output_filename=str(path))
        restart.write_restart(self._state, force=True)
        self._set_settings(restart_output_filename=None)

    def read_restart(self, path: Path) -> None:
        self._set_settings(restart_input_filename=str(path))
        restart.read_restart(self._state)
        self._set_settings(restart_input_filename=None)

    def _set_settings(self, **settings: Any) -> None:
        with self._state.settings.unlock():
            self._state.settings.update(settings)

    def _add_temperature(self, increment: Field) -> None:
        variables = self._state.variables
        with variables.unlock():
            variables.temp = variables.temp + (increment * variables.maskT)[..., numpy.newaxis]

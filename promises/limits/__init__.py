"""Bad input, and each stated limit at its edge and just past it. Checks are generators, as in `checks`."""

from . import bad_input, capacity, sizes
from .target import Target

__all__ = ["CHECKS", "Target"]

# `capacity` fills the cluster for good, so it comes last.
CHECKS = [*bad_input.CHECKS, *sizes.CHECKS, *capacity.CHECKS]

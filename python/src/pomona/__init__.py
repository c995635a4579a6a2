"""Run a Pomona study as a researcher, or take part in one through the hospital's agent.

A researcher starts with `Client`, and tries a study with `pomona.torch.simulate`. A hospital's program calls
`pomona.torch.train_study`, or `open_study` with any other framework.
"""

from pomona._client import Client
from pomona._command import CommandError
from pomona._connection import AgentError, AgentUnavailableError, NotApprovedError
from pomona._study import Patient, Round, Study, StudyResult, open_study

# The first number is the release's cluster version. pip replaces an installed package only if this has changed.
__version__ = "5.0.0"

__all__ = [
    "AgentError",
    "AgentUnavailableError",
    "Client",
    "CommandError",
    "NotApprovedError",
    "Patient",
    "Round",
    "Study",
    "StudyResult",
    "open_study",
]

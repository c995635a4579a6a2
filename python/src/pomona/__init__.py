"""Take part in a Pomona study through the hospital's agent.

`pomona.torch.train_study` is the usual entry point. `open_study` is the loop for any other framework.
"""

from pomona._connection import AgentError, AgentUnavailableError, NotApprovedError
from pomona._study import Patient, Round, Study, StudyResult, open_study

__all__ = [
    "AgentError",
    "AgentUnavailableError",
    "NotApprovedError",
    "Patient",
    "Round",
    "Study",
    "StudyResult",
    "open_study",
]

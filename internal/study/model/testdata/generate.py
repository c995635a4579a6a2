"""Writes the fixtures in this directory with the safetensors library."""

from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

directory = Path(__file__).parent
tensors = {
    "layer.weight": np.arange(1, 7, dtype=np.float32).reshape(2, 3),
    "température": np.array(7, dtype=np.float32),
    "layer.bias": np.array([0.5, -0.25], dtype=np.float32),
}
save_file(tensors, directory / "python.safetensors")
save_file(tensors, directory / "python_metadata.safetensors", metadata={"format": "np"})

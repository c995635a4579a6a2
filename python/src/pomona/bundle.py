"""The inputs of a program that a hospital's runner starts from a study's bundle."""

import json
import os
from contextlib import closing
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from pomona._connection import Connection
from pomona._study import SOCKET_VARIABLE, STUDY_VARIABLE

__all__ = ["Table", "get_frozen_weights_path", "get_study_name", "read_patients", "read_table"]

_WEIGHTS_VARIABLE = "POMONA_FROZEN_WEIGHTS"
_KEY_BYTES = 32
_MILLISECONDS_PER_DAY = 86_400_000

Columns = dict[str, NDArray[Any]]


class Table(NamedTuple):
    """The rows that the study file's `[data]` selects, in the order of the hospital's file."""

    # Each row's patient. A key takes the place of a token in `train_study`, and is the same at every hospital.
    patient_keys: list[str]
    # By name in lower case. A number or boolean is a float64, and NaN if it is missing. A date is a datetime64[ms], and
    # NaT if it is missing. A text is a str, and None if it is missing.
    columns: Columns


def _get_variable(name: str) -> str:
    if name not in os.environ:
        raise RuntimeError(f"{name} is not set: only a runner starts this program, as in 'pomona dev up --runners'")
    return os.environ[name]


def get_study_name() -> str:
    """Return the name to pass to `train_study`. One bundle can serve several studies."""
    return _get_variable(STUDY_VARIABLE)


def get_frozen_weights_path(name: str) -> Path:
    """Return the read-only file that has this name in the study file's `code.frozen_weights`."""
    paths = json.loads(_get_variable(_WEIGHTS_VARIABLE))
    if name not in paths:
        raise ValueError(f"name is {name!r}, expected one of code.frozen_weights: {sorted(paths)}")
    return Path(paths[name])


def read_table() -> Table:
    """Return the study's columns of the hospital's table."""
    keys, row_owners, columns = _fetch_table()
    return Table([keys[owner] for owner in row_owners.tolist()], columns)


def read_patients() -> dict[str, Columns]:
    """Return the rows of `read_table` by patient key. A patient without rows is omitted."""
    keys, row_owners, columns = _fetch_table()
    order = np.argsort(row_owners, kind="stable")
    owners, starts = np.unique(row_owners[order], return_index=True)
    grouped = {name: values[order] for name, values in columns.items()}
    offsets = [*starts.tolist(), len(order)]
    return {
        keys[owner]: {name: values[start:end] for name, values in grouped.items()}
        for owner, start, end in zip(owners.tolist(), offsets, offsets[1:], strict=False)
    }


def _fetch_table() -> tuple[list[str], NDArray[np.int32], Columns]:
    """Return the patients' keys, each row's index in them, and the columns."""
    get_study_name()
    with closing(Connection(_get_variable(SOCKET_VARIABLE))) as connection:
        header, payload = connection.send_request("read_table")
    row_count, offset = header["row_count"], _KEY_BYTES * header["patient_count"]
    keys = [payload[start : start + _KEY_BYTES].hex() for start in range(0, offset, _KEY_BYTES)]
    row_owners = np.frombuffer(payload, "<i4", row_count, offset).copy()
    values = np.frombuffer(payload, "<f8", row_count * len(header["columns"]), offset + row_owners.nbytes)
    texts_by_column = json.loads(payload[offset + row_owners.nbytes + values.nbytes :])
    columns = {}
    for (name, type_name), column in zip(
        header["columns"], values.reshape(len(header["columns"]), row_count), strict=True
    ):
        if type_name == "text":
            texts = np.array([*texts_by_column[name], None], object)
            columns[name] = texts[np.nan_to_num(column, nan=-1).astype(np.intp)]
        elif type_name == "date":
            columns[name] = np.rint(column * _MILLISECONDS_PER_DAY).astype("datetime64[ms]")
        else:
            columns[name] = column.copy()
    return keys, row_owners, columns

"""Finds the markers of unlabeled rows that a loss function still counts, by comparing synthetic losses."""

import math
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import torch
from torch.utils._pytree import tree_map, tree_map_only

from pomona._predictions import select_tensor
from pomona._replica import Replica
from pomona._rows import Rows

_RELATIVE_TOLERANCE = 1e-5


def find_counted_markers(replica: Replica, rows: Rows, ignore_index: int, class_count: int) -> tuple[float, ...]:
    """Return each of -1, NaN and `ignore_index` that the loss function counts as a class, or as a zero in its mean."""
    # On a GPU, an index that is out of range fails an assertion that disables the device for the whole process.
    if next(iter(replica.parameters.values())).device.type != "cpu":
        return ()
    compute_loss = partial(_compute_probe_loss, replica, rows)
    classes = [label for label in {0, 1, class_count - 1} if label != ignore_index]
    class_losses = set(filter(math.isfinite, map(compute_loss, classes)))
    return tuple(
        marker
        for marker in (-1, math.nan, ignore_index)
        if _counts_as_class(partial(compute_loss, marker), class_losses)
        or _counts_as_zero(partial(compute_loss, marker), rows.row_count)
    )


def _counts_as_class(compute_loss: Callable[..., float], class_losses: set[float]) -> bool:
    """The loss equals that of one class but not that of another, and depends on the row's outputs."""
    loss = compute_loss()
    return len(class_losses) > 1 and loss in class_losses and abs(compute_loss(changes_outputs=True) - loss) > 0


def _counts_as_zero(compute_loss: Callable[..., float], row_count: int) -> bool:
    """For the first, the middle and the last row, the loss is that of the other rows times their share of the rows."""
    for row_index in {0, row_count // 2, row_count - 1}:
        expected = compute_loss(row_index, omits_row=True) * (row_count - 1) / row_count
        if not 0 < abs(expected) < math.inf:
            return False
        if not math.isclose(compute_loss(row_index), expected, rel_tol=_RELATIVE_TOLERANCE):
            return False
    return True


def _compute_probe_loss(
    replica: Replica,
    rows: Rows,
    label: float,
    row_index: int = -1,
    changes_outputs: bool = False,
    omits_row: bool = False,
) -> float:
    """Return the loss if row `row_index` has `label`, or NaN if that fails or a row's label is a vector."""
    inputs, targets = rows.copy_pair(torch.device("cpu"))
    with replica.isolate_call(0), suppress(Exception):
        select_tensor(targets, "targets", "labels").view(rows.row_count)[row_index] = label
        outputs = replica.call_model(inputs)
        if changes_outputs:
            logits = select_tensor(outputs, "outputs", "logits")
            changed = logits.detach().reshape(rows.row_count, -1).clone()
            # A probability stays between 0 and 1.
            changed[row_index] = changed[row_index] / 2 + torch.linspace(0.1, 0.4, changed.shape[1])
            outputs = tree_map(lambda item: changed.view(logits.shape) if item is logits else item, outputs)
        if omits_row:
            is_kept = torch.arange(rows.row_count) != row_index
            outputs, targets = tree_map_only(
                torch.Tensor,
                lambda item: item[is_kept] if item.shape[:1] == is_kept.shape else item,
                (outputs, targets),
            )
        return replica.compute_loss(outputs, targets).item()
    return math.nan

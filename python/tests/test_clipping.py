import math

import numpy as np
import pytest
import torch

from pomona._clipping import (
    CLIP_FRACTION,
    ClippedSum,
    DeferredGradient,
    FactoredGradient,
    SparseGradient,
    get_max_factored_row_count,
    get_max_patient_count,
)

WIDTH = 32
SHAPE = torch.Size([WIDTH, WIDTH])
KINDS = ["single", "stored", "factored", "deferred", "sparse"]


def compute_products(kind, left, right):
    """Return each patient's gradient in float64. Only a factored gradient is not first rounded to float32."""
    return left.double().mT @ right.double() if kind == "factored" else (left.mT @ right).double()


def sum_products(kind, left, right, clip_norm):
    """Return the clipped sum of `left.mT @ right`, whose factors have dimensions (patient, row, feature)."""
    total = ClippedSum([SHAPE], clip_norm)
    for factors in zip(left.split(1024), right.split(1024), strict=True):
        products = factors[0].mT @ factors[1]
        if kind == "single":
            for product in products:
                total.add_gradient([product])
            continue
        gradient = {
            "stored": products,
            "factored": FactoredGradient(*factors),
            "deferred": DeferredGradient(*factors),
            "sparse": SparseGradient(products, torch.arange(WIDTH).expand(len(products), -1)),
        }[kind]
        total.add_batch([gradient], *torch.ones(2, len(products), dtype=torch.bool))
    return total.vector.numpy()


def draw_factors(patient_count):
    """Return nearly parallel gradients, whose sum is as large as clipping allows and so has the most rounding."""
    return 1 + torch.rand(2, patient_count, 2, WIDTH, generator=torch.Generator().manual_seed(0)) / 100


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("clip_norm", [1e-20, 1, 1e20])
def test_sum_matches_float64(kind, clip_norm):
    for scale in 0, 1e-45, 1e-3, 1, 1e19, 1e38:
        left, right = draw_factors(100)
        left *= scale
        left[7, 0, 0], right[70, -1, -1] = math.nan, -math.inf
        rows = compute_products(kind, left, right).flatten(1).numpy()
        rows, target_norm = rows[np.isfinite(rows).all(axis=1)], CLIP_FRACTION * clip_norm
        expected = (target_norm / np.maximum(np.linalg.norm(rows, axis=1), target_norm)) @ rows
        np.testing.assert_allclose(sum_products(kind, left, right, clip_norm), expected, rtol=1e-12)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("clip_norm", [1e-20, 1, 1e20])
def test_extreme_patient_moves_sum_by_at_most_clip_norm(kind, clip_norm):
    factors = draw_factors(10)
    sum_without_patient = sum_products(kind, *factors[:, 1:], clip_norm)
    scales = torch.tensor([0, 1e-45, 1e-23, 1, 1e15, 3e19, 3e38, math.inf, math.nan])
    for scale_pair in torch.cartesian_prod(scales, scales):
        scaled = factors.clone()
        scaled[:, 0] *= scale_pair[:, None, None]
        assert np.linalg.norm(sum_products(kind, *scaled, clip_norm) - sum_without_patient) <= clip_norm, scale_pair


@pytest.mark.parametrize("kind", KINDS[1:])
def test_removing_one_of_many_patients_moves_sum_by_target_norm(kind):
    factors = draw_factors(30_000)
    # Removing the first patient moves every other one to a new position in its batch.
    difference = sum_products(kind, *factors, 1) - sum_products(kind, *factors[:, 1:], 1)
    assert np.linalg.norm(difference) == pytest.approx(CLIP_FRACTION, abs=1e-6)


def test_cancelling_rows_stay_within_clip_norm():
    torch.manual_seed(0)
    for _ in range(200):
        # The first two rows cancel exactly, and the square of the third is below their rounding error in float64.
        left, right = 1e10 * torch.rand(2, 1, 3, WIDTH)
        left[0, 1], right[0, 1] = -left[0, 0], right[0, 0]
        right[0, 2] *= 1e-10
        order = torch.randperm(3)
        assert np.linalg.norm(sum_products("factored", left[:, order], right[:, order], 1)) <= 1


@pytest.mark.parametrize("clip_norm", [1, 1000])
def test_rows_that_nearly_cancel_are_not_clipped_further(clip_norm):
    left, right = 1000 * draw_factors(3)
    left[1, 1], right[1, 1] = -left[1, 0], right[1, 0] * (1 + 1e-5)
    rows = compute_products("factored", left, right).flatten(1).numpy()
    expected = np.minimum(CLIP_FRACTION * clip_norm / np.linalg.norm(rows, axis=1), 1) @ rows
    np.testing.assert_allclose(sum_products("factored", left, right, clip_norm), expected, rtol=1e-9)


def test_reduced_precision_modes_do_not_affect_sum():
    factors = draw_factors(500)
    expected = sum_products("factored", *factors, 1)
    with torch.autocast("cpu", torch.bfloat16):
        np.testing.assert_allclose(sum_products("factored", *factors, 1), expected, rtol=1e-12)
    torch.set_float32_matmul_precision("medium")
    try:
        np.testing.assert_allclose(sum_products("factored", *factors, 1), expected, rtol=1e-12)
    finally:
        torch.set_float32_matmul_precision("highest")


@pytest.mark.parametrize("width", [8, 1000, 60_000])
def test_floor_does_not_affect_the_most_independent_rows_that_a_patient_may_have(width):
    torch.manual_seed(0)
    row_count = get_max_factored_row_count(8 + width)
    gradient = FactoredGradient(torch.randn(1, row_count, 8), torch.randn(1, row_count, width))
    total = ClippedSum([torch.Size([8, width])], 1)
    total.add_batch([gradient], torch.tensor([True]), torch.tensor([True]))
    assert total.vector.norm() == pytest.approx(CLIP_FRACTION, rel=1e-9)


@pytest.mark.parametrize("parameter_count", [1, 1 << 23, (1 << 23) + 1, 1 << 25])
def test_worst_case_rounding_stays_within_the_clip_norm(parameter_count: int) -> None:
    # The terms are those of the module's docstring. A squared norm adds each parameter, and then up to 4,096 tensors.
    patient_count, norm_error_factor = get_max_patient_count(parameter_count), max(1 << 24, parameter_count + 4096)
    error = patient_count * (norm_error_factor + (2 << 22) + 2 * patient_count) * 2.0**-53
    assert CLIP_FRACTION + error < 1

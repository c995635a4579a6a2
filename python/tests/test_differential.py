"""Seeded random models and losses give the plain loop's sum, on rows unlike those with which they are checked."""

import math
import os
import random
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel

from local_round import LocalTrainer
from plain_loop import check_round, generate_values

pytestmark = pytest.mark.filterwarnings("ignore")

CODE_COUNT, LENGTH, WIDTH = 40, 4, 6
ROW_COUNTS = [1, 2, 3, 1, 5, 1, 2, 9, 4, 1] * 5 + [16, 17, 40]


def impute_values(rows):
    return rows.values.where(rows.values.isfinite(), rows.values.nan_to_num(0, 0, 0).mean(0))


def sum_code_bags(model, rows):
    weights = rows.values[..., 0].where(rows.codes != CODE_COUNT, math.nan)
    options = {"mode": "sum", "per_sample_weights": weights, "padding_idx": CODE_COUNT}
    return functional.embedding_bag(rows.codes, model.table, **options)[:, None].expand(-1, LENGTH, -1)


def apply_attention(model, hidden, rows):
    return model.encoder(hidden, src_key_padding_mask=rows.codes == CODE_COUNT)


def clamp_through_view(model, hidden, rows):
    features = model.convolution(hidden[:, None].expand(-1, 2, -1, -1))
    features.flatten(1).clamp_(-1.5, 1.5)
    return features.mean(1)


def clamp_gradient(model, hidden, rows):
    if hidden.requires_grad:
        hidden.register_hook(lambda gradient: gradient.clamp(-0.2, 0.2))
    return hidden


def scale_by_running_maximum(model, hidden, rows):
    maximum = model.statistics["maximum"]
    maximum.copy_(maximum.maximum(hidden.detach().abs().amax()))
    return hidden / maximum


# Each of these returns a tensor with dimensions (row, LENGTH, WIDTH).
ENCODERS = [
    lambda model, rows: rows.values,
    lambda model, rows: rows.values.nan_to_num(0, 9, -9).clamp(-9, 9),
    lambda model, rows: impute_values(rows).clamp(-9, 9),
    lambda model, rows: functional.embedding(rows.codes, model.table, CODE_COUNT),
    lambda model, rows: functional.embedding(rows.codes, 2 * model.table, -1),
    lambda model, rows: functional.embedding((rows.days - rows.days.min()) // 365, model.table),
    lambda model, rows: functional.embedding(rows.days % 7, model.table),
    lambda model, rows: functional.one_hot(rows.codes, CODE_COUNT + 1).float() @ model.table,
    sum_code_bags,
]
ROW_WISE_BLOCKS = [
    lambda model, hidden, rows: model.linear(hidden).relu_(),
    lambda model, hidden, rows: functional.gelu(model.linear(hidden)) + hidden,
    lambda model, hidden, rows: model.norm(hidden),
    lambda model, hidden, rows: hidden * model.linear(hidden).softmax(1),
    lambda model, hidden, rows: hidden.masked_fill((rows.codes == CODE_COUNT)[..., None], 0),
    lambda model, hidden, rows: hidden + (rows.days < -1)[..., None] * model.linear.bias,
    lambda model, hidden, rows: model.convolution(torch.stack([hidden, hidden.tanh()], 1)).amax(1),
    lambda model, hidden, rows: model.recurrence(hidden)[0],
    apply_attention,
    lambda model, hidden, rows: model.linear(hidden.reshape(-1, WIDTH)).view(len(hidden), LENGTH, WIDTH).cumsum(1),
    lambda model, hidden, rows: (
        model.linear(hidden.transpose(0, 1).flatten(0, 1)).view(LENGTH, -1, WIDTH).movedim(0, 1)
    ),
]
OTHER_BLOCKS = [
    lambda model, hidden, rows: hidden - (hidden - hidden[:1] - 1.5).relu(),
    lambda model, hidden, rows: hidden.where(rows.days[..., None] >= 0, hidden.flip(0)),
    lambda model, hidden, rows: hidden / hidden.detach().abs().amax().clamp(min=4),
    lambda model, hidden, rows: model.recurrence(hidden.transpose(0, 1))[0].transpose(0, 1),
    lambda model, hidden, rows: hidden.tanh() if len(hidden) == 5 else hidden,
    lambda model, hidden, rows: hidden.tanh() if rows.days.max() > 1000 else hidden,
    clamp_through_view,
    clamp_gradient,
    scale_by_running_maximum,
]
LOSS_FUNCTIONS = [
    nn.CrossEntropyLoss(),
    nn.CrossEntropyLoss(torch.tensor([1.0, 5, 20]), reduction="sum"),
    nn.CrossEntropyLoss(reduction="none", label_smoothing=0.1),
    lambda outputs, labels: functional.nll_loss(outputs[-1:].log_softmax(1), labels[-1:]) + outputs.square().mean(),
    lambda outputs, labels: functional.binary_cross_entropy_with_logits(outputs[:, 0], (labels > 0).float()),
    lambda outputs, labels: ((outputs[:, 0] - labels).abs() * (labels >= 0)).sum() / (labels >= 0).sum(),
    lambda outputs, labels: outputs[labels > 0].square().sum(),
    lambda outputs, labels: functional.cross_entropy(outputs, labels) if len(labels) < 4 else outputs.logsumexp(0),
]


class ComposedModel(nn.Module):
    def __init__(self, encoders, blocks):
        super().__init__()
        self.encoders, self.blocks, self.statistics = encoders, blocks, {"maximum": torch.tensor(3.0)}
        self.table, self.norm = nn.Parameter(torch.randn(CODE_COUNT + 1, WIDTH)), nn.LayerNorm(WIDTH)
        self.linear, self.head = nn.Linear(WIDTH, WIDTH), nn.Linear(LENGTH * WIDTH, 3)
        self.convolution, self.recurrence = nn.Conv2d(2, 3, 3, padding=1), nn.GRU(WIDTH, WIDTH, batch_first=True)
        self.encoder = nn.TransformerEncoderLayer(WIDTH, 2, 8, 0, batch_first=True)

    def forward(self, values, codes, days):
        rows = SimpleNamespace(values=values, codes=codes, days=days)
        hidden = sum(encode_rows(self, rows) for encode_rows in self.encoders)
        for block in self.blocks:
            hidden = block(self, hidden, rows)
        return self.head(hidden.flatten(1))


def generate_dataset(owners):
    """Codes are padded with CODE_COUNT, a few codes and labels are out of range, and some labels are ignored."""
    codes = torch.randint(CODE_COUNT, (len(owners), LENGTH))
    codes[torch.arange(LENGTH) > torch.randint(LENGTH, (len(owners), 1))] = CODE_COUNT
    codes[::61, 0], codes[30::67, 0] = -1, 1 << 40
    days = torch.randint(-4000, 4000, codes.shape) + torch.as_tensor(owners)[:, None] % 3 // 2 * (1 << 40)
    labels = torch.randint(3, (len(owners),))
    labels[::5], labels[11::71] = -100, 3
    values = generate_values(owners, LENGTH, WIDTH)
    return list(zip(zip(values, codes, days, strict=True), labels, strict=True))


def check_evaluation(model, loss_function, dataset, owners, **options):
    """Batches report the rows that the package's loop does."""
    options |= {"task": "multiclass"}
    results = (
        LocalTrainer(model, dataset, owners, loss_function, vectorize=item, **options).run_round()
        for item in (True, False)
    )
    actual, expected = (rows[np.argsort(rows["patient"], kind="stable")] for rows in results)
    for field in actual.dtype.names:
        np.testing.assert_allclose(actual[field], expected[field], rtol=1e-3, atol=1e-4)


def check_composition(seed, has_default_kernel=False):
    """Return the strategy with which the trainer computed it. With `has_default_kernel`, it includes attention."""
    generator = random.Random(seed)
    torch.manual_seed(seed)
    encoders, loss_function = generator.sample(ENCODERS, generator.randint(1, 2)), generator.choice(LOSS_FUNCTIONS)
    blocks = generator.choices(ROW_WISE_BLOCKS, k=generator.randint(1, 3))
    if has_default_kernel and apply_attention not in blocks:
        blocks.append(apply_attention)
    if generator.random() < 0.4:
        blocks.insert(generator.randint(0, len(blocks)), generator.choice(OTHER_BLOCKS))
    owners = np.random.default_rng(seed).permutation(np.repeat(np.arange(len(ROW_COUNTS)), ROW_COUNTS))
    dataset = generate_dataset(owners)
    options = {"example_item": dataset[1]}
    trainer = check_round(
        lambda: (ComposedModel(encoders, blocks), loss_function),
        dataset,
        owners,
        allows_math_kernel=has_default_kernel,
        **options,
    )
    if seed % 4 == 0:
        check_evaluation(ComposedModel(encoders, blocks), nn.CrossEntropyLoss(), dataset, owners, **options)
    return trainer.get_strategy()


@pytest.mark.parametrize(
    "first_seed", [0, 20, 40, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(60, 600, 20))]
)
def test_random_compositions_match_plain_loop(first_seed):
    strategies = set()
    for seed in range(first_seed, first_seed + 20):
        print(f"seed {seed}")
        with sdpa_kernel(SDPBackend.MATH):
            strategies.add(check_composition(seed))
    assert strategies == {"batched", "sequential"}


def check_default_kernel_composition(seed):
    """In seed 298, rounding alone moves one patient's float32 gradient by over 0.1, in the plain loop too.

    MKL selects its kernels by processor and shape, so that seed runs with MKL's reproducible ones.
    """
    if seed != 298:
        return check_composition(seed, has_default_kernel=True)
    program = f"import sys; sys.path = {sys.path}; import {__name__}; print({__name__}.check_composition({seed}, True))"
    environment = os.environ | {"MKL_CBWR": "COMPATIBLE"}
    return subprocess.check_output([sys.executable, "-c", program], env=environment, text=True).strip()


@pytest.mark.parametrize(
    "first_seed", [0, 290, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(10, 100, 10))]
)
def test_compositions_with_default_attention_kernel_match_plain_loop(first_seed):
    strategies = {check_default_kernel_composition(seed) for seed in range(first_seed, first_seed + 10)}
    assert strategies - {"sequential"}

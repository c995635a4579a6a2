"""Every batched operation gives a plain call's gradients, also for ties and for values that are not finite."""

import math
from contextlib import suppress
from functools import partial

import numpy as np
import pytest
import torch
from torch import Tensor, nn
from torch.nn import functional

from local_round import LocalTrainer
from plain_loop import check_round, generate_values
from pomona import _planning
from pomona._allowlist import ALLOWLIST

pytestmark = pytest.mark.filterwarnings("ignore")

OWNERS = np.repeat(np.arange(72), [1, 2, 3] * 24)

# At NaN, the derivatives of PyTorch's own scalar and SIMD kernels differ.
SIMD_DEPENDENT_NAMES = "elu selu celu hardswish"

# Each sample gets the function, a tensor with dimensions (row, 4, 6), and integers with dimensions (row, 6).
SAMPLES = {
    """
    abs neg square exp expm1 sin cos tanh sigmoid erf sign floor ceil round nan_to_num detach isnan isinf isfinite relu
    relu6 leaky_relu gelu silu mish softplus softsign logsigmoid hardtanh hardsigmoid mT float
    double cpu contiguous clone triu tril normalize instance_norm logical_not
    """: lambda f, x, k: f(x),
    SIMD_DEPENDENT_NAMES: lambda f, x, k: f(x),
    "zeros_like ones_like": lambda f, x, k: x + f(x),
    "sqrt rsqrt reciprocal log log1p": lambda f, x, k: f(x.abs() + 0.5),
    "long int bool": lambda f, x, k: f(x.nan_to_num().clamp(-9, 9)),
    """
    add sub rsub __rsub__ mul maximum minimum eq ne lt le gt ge __eq__ logical_and logical_or type_as view_as reshape_as
    """: lambda f, x, k: f(x, x.flip(1)),
    "div true_divide __rdiv__": lambda f, x, k: f(x.abs() + 1, x.flip(1).abs() + 1),
    "floor_divide __floordiv__ remainder": lambda f, x, k: f(1000 * k - 2000, 365) / 100,
    "pow __pow__ __rpow__ clamp_min clamp_max full_like": lambda f, x, k: f(x, 2),
    "clamp clip": lambda f, x, k: f(f(x.clone(), -1, 3), min=x.flip(1).detach()),
    "__invert__": lambda f, x, k: f(x > 0),
    "__and__ __or__": lambda f, x, k: f(x > 0, k[:, None] > 1),
    "transpose swapaxes movedim": lambda f, x, k: f(f(x, 0, 2).cumsum(0), 2, 0),
    "permute": lambda f, x, k: f(x, (0, 2, 1)),
    "t T": lambda f, x, k: f(f(x[:, 0]).cumsum(0)),
    "matmul __matmul__ bmm": lambda f, x, k: f(x, x.mT),
    "mm": lambda f, x, k: f(x[:, 0], torch.eye(6).cumsum(0)),
    "baddbmm": lambda f, x, k: f(x[..., :4], x, x.mT, alpha=0.5),
    "einsum": lambda f, x, k: f("rij,rkj->rik", x, x),
    "stack cat concat": lambda f, x, k: f([x, x.square()], 1),
    "sum mean amax amin argmax argmin var std logsumexp softmax log_softmax cumsum": lambda f, x, k: f(x, 2),
    "any all": lambda f, x, k: f(x > -1, 1),
    "max min": lambda f, x, k: f(x, 1)[0] + f(x[:, 0], x[:, 1]),
    "where": lambda f, x, k: f(x, x > 0, x.flip(1)) if f is Tensor.where else f(x > 0, x, 0.5),
    "masked_fill": lambda f, x, k: f(x, x.isnan() | (x > 1), 0.5),
    "to": lambda f, x, k: f(x, "cpu", torch.float64),
    "view reshape": lambda f, x, k: f(f(x, (-1, 6)).cumsum(1), (len(x), 24)),
    "flatten unsqueeze": lambda f, x, k: f(x, 1),
    "squeeze": lambda f, x, k: f(x[:, :1], 1),
    "unflatten": lambda f, x, k: f(x, 2, (2, 3)),
    "expand": lambda f, x, k: f(x[:, :1], -1, 3, -1),
    "expand_as": lambda f, x, k: f(x[:, :1], x),
    "repeat": lambda f, x, k: f(x, 1, 2, 1) + f(torch.arange(6), len(x), 1, 1),
    "repeat_interleave": lambda f, x, k: f(f(x, 2, 0), 2, 2).view(len(x), -1),
    "zeros ones": lambda f, x, k: torch.cat([x, f(len(x), 1, 6)], 1),
    "full": lambda f, x, k: x * f((len(x), 1, 6), 0.5),
    "new_zeros new_ones": lambda f, x, k: torch.cat([x, f(x, len(x), 1, 6)], 1),
    "new_full": lambda f, x, k: x * f(x, (len(x), 1, 6), 0.5),
    "tensor arange": lambda f, x, k: x * f(6),
    "eye": lambda f, x, k: x @ f(6),
    "__getitem__": lambda f, x, k: f(f(x, (slice(None), -1, None)), (..., slice(1, None, 2))),
    "unbind": lambda f, x, k: f(x, 1)[2],
    "chunk split": lambda f, x, k: f(x, 2, 2)[1],
    "flip": lambda f, x, k: f(x, (1, 2)),
    "gather": lambda f, x, k: f(x, 1, k[:, None]),
    "one_hot": lambda f, x, k: f(k, 4),
    "max_pool1d avg_pool1d adaptive_avg_pool1d adaptive_max_pool1d": lambda f, x, k: f(x, 2),
    "max_pool2d avg_pool2d adaptive_avg_pool2d adaptive_max_pool2d": lambda f, x, k: f(convolve_channels(x), 2),
    "max_pool3d avg_pool3d adaptive_avg_pool3d": lambda f, x, k: f(x.view(-1, 2, 2, 2, 3), 2),
    "interpolate": lambda f, x, k: f(convolve_channels(x), scale_factor=2, mode="bilinear") + f(x[:, None], (8, 12)),
    "pad": lambda f, x, k: f(x, (1, 2), "reflect") + f(x, (2, 1), value=1) + f(x, (3, 0), "replicate"),
    "group_norm": lambda f, x, k: f(convolve_channels(x), 1),
    "layer_norm rms_norm": lambda f, x, k: f(x, (6,)),
    "batch_norm": lambda f, x, k: f(x, torch.ones(4), 2 * torch.ones(4)),
    "dropout dropout1d dropout2d dropout3d": lambda f, x, k: f(x, 0.5, training=False),
}
# These also get a trainable tensor of 72 values.
WEIGHT_SAMPLES = {
    "linear": lambda f, x, k, w: f(x, w.view(12, 6)),
    "bilinear": lambda f, x, k, w: f(x, x, w.view(2, 6, 6), w[:2]),
    "conv1d conv_transpose1d": lambda f, x, k, w: f(x, w[:48].view(4, 4, 3), padding=1),
    "conv2d conv_transpose2d": lambda f, x, k, w: f(x.view(-1, 2, 2, 6), w[:16].view(2, 2, 2, 2), w[:2], 2),
    "conv3d": lambda f, x, k, w: f(x.view(-1, 2, 2, 2, 3), w[:48].view(3, 2, 2, 2, 2)),
    "prelu": lambda f, x, k, w: f(x, w[:4]),
    "embedding": lambda f, x, k, w: f(k, w.view(4, 18), padding_idx=2),
    "_weight_norm": lambda f, x, k, w: x @ f(w.view(12, 6), w[:12, None], 0).T,
}
LOSS_SAMPLES = {
    "cross_entropy": lambda f, x, k: (
        f(x, k, torch.arange(1.0, 5), ignore_index=2, reduction="sum")
        + f(x[..., 0], k[:, 0], ignore_index=1, label_smoothing=0.1)
        + f(x, x.detach().flip(1).softmax(1))
    ),
    "nll_loss": lambda f, x, k: f(x[..., 0], k[:, 0], ignore_index=-1) + f(x, k, ignore_index=-1, reduction="none"),
    "binary_cross_entropy": lambda f, x, k: f(x[:, 0].sigmoid(), k / 3),
    "binary_cross_entropy_with_logits": lambda f, x, k: f(x[:, 0], k / 3, pos_weight=torch.arange(6.0)),
    "mse_loss l1_loss smooth_l1_loss huber_loss poisson_nll_loss": lambda f, x, k: f(x[:, 0], k.float()),
}


def convolve_channels(values):
    """Return a convolution's result, which a batch has in the channels-last layout."""
    return functional.conv2d(values[:, None], torch.arange(1.0, 3).view(2, 1, 1, 1))


def find_sample(samples, name):
    return next((sample for names, sample in samples.items() if name in names.split()), None)


class FunctionModel(nn.Module):
    """Keeps the gradient finite wherever the function does, so that a wrong one shows in the sum."""

    def __init__(self, function):
        super().__init__()
        self.function, self.offset = function, nn.Parameter(torch.zeros(4, 6))
        self.weight, self.scale = nn.Parameter(torch.arange(72.0).cos()), nn.Parameter(torch.ones(()))

    def forward(self, values, codes):
        return (
            self.function(values + self.offset, codes, self.weight).float().nan_to_num(0, 0, 0) * self.scale
            + self.scale
        )


def compute_weighted_loss(outputs, _):
    return outputs.flatten().clamp(-50, 50) * torch.arange(outputs.numel()).cos()


@pytest.fixture(autouse=True)
def limit_batch_sizes(monkeypatch):
    monkeypatch.setattr(_planning, "_BATCH_SIZES", (32, 64))


def call_with_padding(function, values, *_):
    """With a multiple of 64 values, a plain call uses only the SIMD kernel, as a batch does."""
    return function(functional.pad(values.flatten(), (0, -values.numel() % 64)))[: values.numel()].view_as(values)


def check_function(function, loss_function=compute_weighted_loss, reference=None):
    torch.manual_seed(0)
    codes = torch.randint(4, (len(OWNERS), 6))
    codes[::17, 0], codes[5::23, 1] = -1, 4
    dataset = [((values, row), row) for values, row in zip(generate_values(OWNERS, 4, 6), codes, strict=True)]
    options = {"example_item": dataset[0]}
    options["build_reference"] = lambda: (FunctionModel(reference or function), loss_function)
    return check_round(lambda: (FunctionModel(function), loss_function), dataset, OWNERS, **options)


@pytest.mark.parametrize("function", ALLOWLIST, ids=[entry.name for entry in ALLOWLIST.values()])
def test_batched_operation_matches_plain_call(function):
    entry = ALLOWLIST[function]
    name = entry.name.removesuffix("_") if entry.is_in_place else entry.name
    if sample := find_sample(LOSS_SAMPLES, name):
        trainer = check_function(lambda x, k, w: x, lambda outputs, targets: sample(function, outputs, targets))
    elif sample := find_sample(WEIGHT_SAMPLES, name):
        trainer = check_function(lambda *arguments: sample(function, *arguments))
    else:
        sample = find_sample(SAMPLES, name)
        reference = partial(call_with_padding, function) if name in SIMD_DEPENDENT_NAMES.split() else None
        trainer = check_function(lambda x, k, w: sample(function, x, k), reference=reference)
    assert trainer.batched_row_counts == {1, 2, 3}, trainer.sequential_reason


def compute_attention(values, **options):
    heads = values.nan_to_num(0, 0, 0).clamp(-9, 9).view(-1, 4, 3, 2)
    keys = heads[:, :2] if "enable_gqa" in options else heads
    return functional.scaled_dot_product_attention(heads, keys, keys.flip(2), **options)


def convolve_2d(values, weight, **options):
    weights = weight[: 32 // options.get("groups", 1)].view(4, -1, 2, 2)
    return functional.conv2d(convolve_channels(values), weights, weight[-4:], **options)


def compute_causal_attention(values, weight, padding_mask=None):
    """The mask also has finite biases, which PyTorch ignores if there is no `padding_mask`."""
    hidden = values.nan_to_num(0, 0, 0).clamp(-3, 3).transpose(0, 1)
    mask = torch.full((4, 4), -math.inf).triu(1) + torch.arange(4)
    arguments = 6, 2, weight[:36].view(6, 6).repeat(3, 1), None, None, None, False, 0.0, weight[36:].view(6, 6), None
    options = {"key_padding_mask": padding_mask, "need_weights": False, "attn_mask": mask, "is_causal": True}
    return functional.multi_head_attention_forward(hidden, hidden, hidden, *arguments, **options)[0].transpose(0, 1)


ARGUMENT_VARIANTS = {
    "causal hint": lambda x, k, w: compute_causal_attention(x, w),
    "causal hint with padding": lambda x, k, w: compute_causal_attention(x, w, k[:, :4].float()),
    "infinite logits": lambda x, k, w: functional.binary_cross_entropy_with_logits(
        x[:, 0] + torch.where(k == 0, -math.inf, 0.0), (k > 1).float(), reduction="none"
    ),
    "reductions of all values": lambda x, k, w: x.sum() + x.mean() + x.amax() + x.var() + x.std(unbiased=False),
    "indexes of all values": lambda x, k, w: x * x.argmax() + x.argmin() + (x > 3).any() + (x > -3).all(),
    "several dimensions": lambda x, k, w: x.sum((0, -1), True) + x.logsumexp((1, 2), True) + x.amin((-2, 0), True),
    "reduction of a scalar": lambda x, k, w: x * x.mean().sum(0) + x.sum().softmax(0) + x.sum().mean(-1),
    "indexes of extrema": lambda x, k, w: x.max(-1, True).values * x.min(dim=-1, keepdim=True).indices,
    "scalar operands": lambda x, k, w: (w[0] * x).where(x > w[1], w[2]).clamp(w[3], w[6]) + k.sum() * w[4].double(),
    "bytes": lambda x, k, w: x * ((k.to(torch.uint8) * 100 + 90)[:, None] / 255),
    "rounding": lambda x, k, w: x.div(3, rounding_mode="floor") + x % 2 + x.round(decimals=1) + x.add(x, alpha=2),
    "powers": lambda x, k, w: x.abs() ** w[:6].abs() + x**3 + x.abs() ** 0.5,
    "vector products": lambda x, k, w: (x @ w[:6]) @ w[:4] + (w[:4] @ x).sum(1) + w @ w,
    "grouped convolution": lambda x, k, w: convolve_2d(x, w, groups=2, dilation=(2, 1), stride=(1, 2), padding=1),
    "same padding": lambda x, k, w: convolve_2d(x, w, padding="same"),
    "weight from rows": lambda x, k, w: functional.conv1d(x, x[:1, :, :2], groups=1),
    "grouped transposition": lambda x, k, w: functional.conv_transpose1d(x, w[:24].view(4, 2, 3), None, 2, 1, 1, 2),
    "padded pooling": lambda x, k, w: functional.max_pool2d(convolve_2d(x, w), 2, 2, 1, ceil_mode=True),
    "padded mean": lambda x, k, w: functional.avg_pool2d(convolve_2d(x, w), 3, 2, 1, True, False),
    "circular padding": lambda x, k, w: functional.pad(convolve_2d(x, w), (1, 2, 0, 1), "circular"),
    "bicubic": lambda x, k, w: functional.interpolate(convolve_2d(x, w), (4, 4), mode="bicubic", align_corners=True),
    "area": lambda x, k, w: functional.interpolate(x, 4, mode="area") + functional.interpolate(x, 4, mode="linear"),
    "affine groups": lambda x, k, w: functional.group_norm(convolve_2d(x, w), 2, w[:4], w[4:8]),
    "affine instances": lambda x, k, w: functional.instance_norm(convolve_2d(x, w), weight=w[:4], bias=w[4:8]),
    "affine batch": lambda x, k, w: functional.batch_norm(convolve_2d(x, w), torch.ones(4), torch.ones(4), w[:4]),
    "affine layer": lambda x, k, w: functional.layer_norm(x, (4, 6), w[:24].view(4, 6), w[24:48].view(4, 6)),
    "table from rows": lambda x, k, w: functional.embedding(k, x[0], padding_idx=-1),
    "mean of bags": lambda x, k, w: functional.embedding_bag(k, w.view(4, 18), padding_idx=3),
    "causal attention": lambda x, k, w: compute_attention(x, is_causal=True, scale=0.3),
    "masked queries": lambda x, k, w: compute_attention(x, attn_mask=k.view(-1, 2, 1, 3)[:, :1] > 1),
    "grouped queries": lambda x, k, w: compute_attention(x, enable_gqa=True, attn_mask=w[:9].view(3, 3)),
    "ignored classes": lambda x, k, w: functional.cross_entropy(x[..., 0], k[:, 0], ignore_index=1) + x,
    "sum of classes": lambda x, k, w: functional.cross_entropy(x, k, torch.arange(4.0), reduction="sum"),
    "one row's class": lambda x, k, w: functional.cross_entropy(x[0, :, 0], k[0, 0], reduction="none"),
    "weighted labels": lambda x, k, w: functional.binary_cross_entropy_with_logits(x, w[:6].expand_as(x), k[:, None]),
}


@pytest.mark.parametrize("name", ARGUMENT_VARIANTS)
def test_further_arguments_match_plain_call(name):
    trainer = check_function(ARGUMENT_VARIANTS[name])
    assert trainer.batched_row_counts == {1, 2, 3}, trainer.sequential_reason


ROW_COMBINATIONS = {
    "sum": lambda x, k, w: x - x.sum(0),
    "minimum of integers": lambda x, k, w: w[:6] * ((1000 * k - (1000 * k).min()) // 365),
    "imputation": lambda x, k, w: x.where(~x.isnan(), x.nan_to_num().mean(0)),
    "softmax": lambda x, k, w: x.softmax(0),
    "flip": lambda x, k, w: x.flip(0),
    "first row": lambda x, k, w: x - 0.5 * x[:1],
    "leading rows": lambda x, k, w: torch.cat([x[:2], x[2:] * 2]) if len(x) > 2 else x,
    "position": lambda x, k, w: x * torch.arange(1, len(x) + 1)[:, None, None],
    "weight by position": lambda x, k, w: x * w[: len(x), None, None],
    "branch on the row count": lambda x, k, w: x.tanh() if len(x) == 3 else x.sigmoid(),
    "reshape across rows": lambda x, k, w: x.reshape(24, -1).T,
    "unequal strides": lambda x, k, w: (x.flatten(0, 1) * x.transpose(0, 1).flatten(0, 1)).view(len(x), -1),
    "repeated rows": lambda x, k, w: x.repeat(2, 1, 1).view(len(x), -1),
    "concatenated rows": lambda x, k, w: torch.cat([x, x]).view(len(x), -1),
    "product of rows": lambda x, k, w: (x[:, 0] @ x[:, 1].T) @ x[:, 2],
    "einsum": lambda x, k, w: torch.einsum("ij,kj->ij", x[:, 0], x[:, 1]),
    "broadcast einsum": lambda x, k, w: torch.einsum("ij,ji->i", x[:, 0, :1], x[:, 1, :1]),
    "triangle": lambda x, k, w: x[:, 0].triu(),
    "norm across rows": lambda x, k, w: functional.instance_norm(x.permute(1, 2, 0).repeat(1, 1, 2)).permute(2, 0, 1),
    "pooling across rows": lambda x, k, w: functional.avg_pool1d(x[:, 0].T, 3, 1, 1).T,
    "gather across rows": lambda x, k, w: x[:, 0].gather(0, k.clamp(0, 0)),
    "rows as weight": lambda x, k, w: functional.linear(x[:, 0], x[:, 1]) @ x[:, 2],
}


@pytest.mark.parametrize("name", ROW_COMBINATIONS)
def test_model_that_combines_rows_matches_plain_call(name):
    trainer = check_function(ROW_COMBINATIONS[name])
    assert 3 in trainer.batched_row_counts, trainer.sequential_reason


def write_through_view(values, codes, weight):
    features = convolve_channels(values)
    features.flatten(1).clamp_(-3, 3)
    return features


def write_to_base(values, codes, weight):
    view = values[:, 0]
    values.clamp_(-3, 3)
    return view


def clamp_gradient(values, codes, weight):
    if values.requires_grad:
        values.register_hook(lambda gradient: gradient.clamp(max=0.01))
    return values


def handle_invalid_code(values, codes, weight):
    try:
        return functional.embedding(codes, weight.view(4, 18))
    except IndexError:
        return values


def suppress_invalid_code(values, codes, weight):
    with suppress(IndexError):
        return functional.embedding(codes, weight.view(4, 18))
    return values


def handle_every_exception(values, codes, weight):
    try:
        return values * (2 if values.nan_to_num().sum() > 20 else 1)
    except Exception:
        return values


class ReversedGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, inputs):
        return inputs

    @staticmethod
    def backward(context, gradient):
        return -gradient


def count_large_values(values: Tensor) -> int:
    return int((values > 3).sum())


UNBATCHED_FUNCTIONS = {
    "write through a view": write_through_view,
    "write to the base of a view": write_to_base,
    "gradient hook": clamp_gradient,
    "handled exception": handle_invalid_code,
    "suppressed exception": suppress_invalid_code,
    "comparison with a wider scalar": lambda x, k, w: x * (k.to(torch.uint8) > k.sum() * 50)[:, None],
    "handled rejection": handle_every_exception,
    "identity with a custom gradient": lambda x, k, w: x + 2 * ReversedGradient.apply(x),
    "value read by TorchScript": lambda x, k, w: x + torch.jit.script(count_large_values)(x),
    "tied maximum": lambda x, k, w: x * x.nan_to_num().max(),
    "integer divisor": lambda x, k, w: w[:6] * (7 // (k + 1).clone().floor_divide(k + 1)),
    "size from a value": lambda x, k, w: torch.cat([x, x.new_ones((len(x), k.max() + 1, 6))], 1),
    "shape from a value": lambda x, k, w: x.reshape(len(x), 1 + k.max() // 3, -1).softmax(2),
    "boolean index": lambda x, k, w: x[x > 0],
    "inferred class count": lambda x, k, w: functional.one_hot(k),
}


@pytest.mark.parametrize("name", UNBATCHED_FUNCTIONS)
def test_call_outside_the_allowlist_takes_the_loop(name):
    assert check_function(UNBATCHED_FUNCTIONS[name]).get_strategy() == "sequential"


def test_dropout_of_a_weight_has_one_mask_for_all_rows_of_a_patient():
    model = FunctionModel(lambda x, k, w: functional.dropout(w, 0.5).expand(len(x), -1))
    dataset = [((torch.zeros(4, 6), 0), 0)] * 3
    trainer = LocalTrainer(model, dataset, [0] * 3, lambda outputs, _: outputs.sum(), 1e6, example_item=dataset[0])
    assert set(trainer.run_round()[24:96]) == {0, 6}

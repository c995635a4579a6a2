"""Models that cover PyTorch's layers and the ways in which programs combine them. Each has three outputs."""

import random
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
import torch
from torch import nn
from torch.autograd import forward_ad
from torch.nn import functional
from torch.nn.utils import parametrizations, rnn
from torch.utils.checkpoint import checkpoint

WIDTH = 64


class Case(NamedTuple):
    build_body: Callable[[], nn.Module]
    # The shape of a row of normal values, or a function that returns one row.
    row: tuple[int, ...] | Callable[[], torch.Tensor] = (WIDTH,)
    expected_strategy: str = "batched"

    def generate_row(self):
        return self.row() if callable(self.row) else torch.randn(self.row)

    def build_model(self):
        feature_count = self.build_body()(torch.stack([self.generate_row()] * 2))[0].numel()
        return nn.Sequential(self.build_body(), nn.Flatten(), nn.Linear(feature_count, 3))


class Composite(nn.Module):
    """Computes `function(*layers, inputs)`."""

    def __init__(self, function, *layers):
        super().__init__()
        self.function, self.layers = function, nn.ModuleList(layers)

    def forward(self, inputs):
        return self.function(*self.layers, inputs)


def combine_linear_layers(function, expected_strategy="batched"):
    def build_body():
        return Composite(function, nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH, bias=False))

    return Case(build_body, (WIDTH,), expected_strategy)


def call_without_gradient(first, second, inputs):
    with torch.no_grad():
        hidden = first(inputs)
    return second(hidden)


def call_with_autocast(first, second, inputs):
    with torch.autocast("cpu", torch.bfloat16):
        return second(first(inputs)).float()


def add_input_derivative(first, second, inputs):
    with torch.enable_grad():
        hidden = first(inputs)
        outputs = second(hidden).tanh()
        return outputs + torch.autograd.grad(outputs.sum(), hidden, create_graph=True)[0]


def compute_tangent(first, second, inputs):
    with forward_ad.dual_level():
        return second(forward_ad.unpack_dual(first(forward_ad.make_dual(inputs, inputs))).tangent)


class ReversedGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, inputs):
        return inputs.clone()

    @staticmethod
    def backward(context, gradient):
        return -gradient


def generate_codes():
    """Return 7 codes, of which up to 4 at the end are the padding 0."""
    return torch.randint(1, 50, (7,)) * (torch.arange(7) < torch.randint(3, 8, ()))


def build_recurrent(layer_class, **options):
    return Composite(lambda layer, rows: layer(rows)[0], layer_class(6, 8, batch_first=True, **options))


def run_packed(embedding, recurrent, codes):
    packed = rnn.pack_padded_sequence(embedding(codes), (codes != 0).sum(dim=1), True, enforce_sorted=False)
    return recurrent(packed)[1][0][-1]


def build_masked_encoder(dropout):
    encoder = nn.TransformerEncoder(nn.TransformerEncoderLayer(16, 2, 32, dropout, batch_first=True), 2)
    return Composite(
        lambda embedding, layers, codes: layers(embedding(codes), src_key_padding_mask=codes == 0)[:, 0],
        nn.Embedding(50, 16, padding_idx=0),
        encoder,
    )


def build_tied_embedding():
    embedding, decoder = nn.Embedding(50, 16), nn.Linear(16, 50)
    decoder.weight = embedding.weight
    return nn.Sequential(embedding, nn.Tanh(), decoder)


def build_frozen_backbone():
    backbone = nn.Sequential(nn.Conv2d(3, 8, 3), nn.BatchNorm2d(8), nn.ReLU(inplace=True), nn.Dropout(0.5))
    backbone(torch.randn(16, 3, 9, 9) + 1)
    return nn.Sequential(backbone.eval().requires_grad_(False), nn.Conv2d(8, 4, 3), nn.BatchNorm2d(4).eval())


class ClosureModel(nn.Module):
    """Reaches its layers through a lambda and a hook, which deepcopy does not copy."""

    def __init__(self):
        super().__init__()
        self.layer, self.features = nn.Linear(WIDTH, WIDTH), []
        self.call_layer = lambda inputs: self.layer(inputs).tanh()
        self.layer.register_forward_hook(lambda _module, _inputs, outputs: self.features.append(outputs))

    def forward(self, inputs):
        return self.call_layer(inputs) + self.features.pop()


class PositionalModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.token, self.positions = nn.Parameter(torch.randn(1, 1, 6)), nn.Parameter(torch.randn(9, 6))
        self.temperature, self.unused = nn.Parameter(torch.tensor(0.7)), nn.Parameter(torch.ones(2))
        self.register_buffer("offset", torch.randn(6))

    def forward(self, inputs):
        tokens = torch.cat([self.token.expand(len(inputs), -1, -1), inputs], dim=1)
        return (tokens + self.positions[:6] + self.offset).tanh() / self.temperature


class OwnGeneratorModel(nn.Linear):
    def __init__(self):
        super().__init__(WIDTH, WIDTH)
        self.generator = torch.Generator().manual_seed(1)

    def forward(self, inputs):
        return super().forward(inputs + torch.randn(inputs.shape, generator=self.generator))


DETERMINISTIC_CASES = {
    "dense": combine_linear_layers(lambda first, second, rows: second(first(rows).tanh())),
    "odd widths": Case(lambda: nn.Sequential(nn.Linear(105, 67), nn.GELU(), nn.Linear(67, 5), nn.Sigmoid()), (105,)),
    "wide dense": Case(lambda: nn.Sequential(nn.Linear(300, 257), nn.ReLU(True), nn.Linear(257, 259)), (300,)),
    "in-place activation": combine_linear_layers(lambda first, second, rows: second(first(rows).relu_()).relu_()),
    "in-place input": combine_linear_layers(lambda first, second, rows: second(first(rows.mul_(2)))),
    "layer called twice": combine_linear_layers(lambda first, second, rows: first(second(first(rows)))),
    "many positions": combine_linear_layers(lambda first, second, rows: second(first(rows.expand(40, -1, -1)).mean(0))),
    "weight used outside": combine_linear_layers(lambda first, second, rows: second(first(rows)) @ first.weight),
    "weight as input": combine_linear_layers(lambda first, second, rows: second(first(rows)) + second(first.weight[0])),
    "derived weight": combine_linear_layers(lambda first, _, rows: functional.linear(rows, 2 * first.weight)),
    "keyword argument": combine_linear_layers(lambda first, _, rows: functional.linear(rows, weight=first.weight)),
    "constant input": combine_linear_layers(lambda first, second, rows: second(rows) + first(torch.ones(WIDTH))),
    "unused output": combine_linear_layers(lambda first, second, rows: (first(rows), second(rows))[1]),
    "no_grad": combine_linear_layers(call_without_gradient),
    "mean of rows": combine_linear_layers(lambda first, second, rows: second(first(rows).mean(0)) + rows),
    "cumulative rows": combine_linear_layers(lambda first, _, rows: first(rows).cumsum(0)),
    "row count": combine_linear_layers(lambda first, _, rows: first(rows) / len(rows)),
    "clamped maximum": combine_linear_layers(lambda first, _, rows: first(rows / rows.max().clamp(min=2))),
    "branch": combine_linear_layers(lambda *layers: layers[int(layers[2].sum() > 0)](layers[2]), "sequential"),
    "second derivative": combine_linear_layers(add_input_derivative, "sequential"),
    "inner vmap": combine_linear_layers(lambda first, second, rows: second(torch.vmap(first)(rows)), "sequential"),
    "inner grad": combine_linear_layers(
        lambda first, second, rows: second(torch.func.grad(lambda x: first(x).tanh().sum())(rows)), "sequential"
    ),
    "dual tensor": combine_linear_layers(compute_tangent, "sequential"),
    "autocast": combine_linear_layers(call_with_autocast, "sequential"),
    "custom function": combine_linear_layers(lambda first, _, rows: ReversedGradient.apply(first(rows)), "sequential"),
    "checkpoint": combine_linear_layers(
        lambda first, second, rows: checkpoint(lambda x: second(first(x).tanh()), rows, use_reentrant=False),
        "sequential",
    ),
    "reentrant checkpoint": combine_linear_layers(
        lambda first, second, rows: checkpoint(second, first(rows).tanh(), use_reentrant=True), "sequential"
    ),
    "shared module": Case(lambda: nn.Sequential(*[nn.Linear(WIDTH, WIDTH), nn.Tanh()] * 2)),
    "closure": Case(ClosureModel),
    "plain parameters": Case(PositionalModel, (5, 6)),
    "dropout in eval mode": Case(lambda: nn.Sequential(nn.Linear(WIDTH, 8), nn.Dropout(0.5).eval())),
    "weight norm": Case(lambda: parametrizations.weight_norm(nn.Linear(WIDTH, 8))),
    "weight norm hook": Case(lambda: nn.utils.weight_norm(nn.Linear(WIDTH, 8))),
    "torchscript": Case(lambda: torch.jit.script(nn.Linear(WIDTH, 8)), (WIDTH,), "sequential"),
    "bilinear": Case(lambda: Composite(lambda layer, rows: layer(rows, rows), nn.Bilinear(6, 6, 4)), (6,)),
    "norms": Case(lambda: nn.Sequential(nn.LayerNorm(6), nn.PReLU(), nn.RMSNorm(6), nn.GroupNorm(2, 4)), (4, 6)),
    "instance norm": Case(lambda: nn.Sequential(nn.Conv1d(4, 4, 1), nn.InstanceNorm1d(4, affine=True)), (4, 6)),
    "conv1d": Case(partial(nn.Conv1d, 12, 16, 3, stride=2, padding=2, dilation=3, bias=False), (12, 12)),
    "conv2d": Case(partial(nn.Conv2d, 16, 24, (3, 2), (1, 2), (0, 1), (2, 1)), (16, 7, 5)),
    "conv3d": Case(partial(nn.Conv3d, 4, 6, (1, 2, 3), (2, 1, 1), (0, 1, 0)), (4, 3, 2, 6)),
    "deferred convolution": Case(partial(nn.Conv2d, 15, 45, 3, padding=1), (15, 7, 5)),
    "factored convolution": Case(partial(nn.Conv2d, 32, 96, 3), (32, 4, 3)),
    "convolution called twice": Case(lambda: nn.Sequential(*[nn.Conv1d(45, 45, 3)] * 2), (45, 21)),
    "deferred odd widths": Case(partial(nn.Linear, 105, 67), (33, 105)),
    "circular padding": Case(partial(nn.Conv1d, 4, 6, 3, padding=1, padding_mode="circular"), (4, 9)),
    "same padding": Case(partial(nn.Conv1d, 4, 6, 3, padding="same", dilation=2), (4, 9)),
    "asymmetric padding": Case(partial(nn.Conv1d, 4, 6, 4, padding="same"), (4, 9)),
    "grouped convolution": Case(partial(nn.Conv2d, 6, 12, 3, groups=3), (6, 5, 5)),
    "transposed convolution": Case(partial(nn.ConvTranspose2d, 3, 4, 3, 2), (3, 4, 4)),
    "pooling": Case(
        lambda: nn.Sequential(
            nn.Conv2d(1, 8, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2), nn.Conv2d(8, 8, 3), nn.AdaptiveAvgPool2d(2)
        ),
        (1, 12, 12),
    ),
    "view of convolution": Case(
        lambda: Composite(
            lambda layer, rows: functional.max_pool2d(layer(rows), 2).view(len(rows), -1), nn.Conv2d(3, 16, 3)
        ),
        (3, 8, 8),
    ),
    "frozen backbone": Case(build_frozen_backbone, (3, 9, 9)),
    "embedding": Case(partial(nn.Embedding, 50, 5, padding_idx=0), generate_codes),
    "sparse embedding": Case(partial(nn.Embedding, 50, 5, sparse=True), generate_codes),
    "embedding called twice": Case(
        lambda: Composite(lambda table, codes: table(codes) * table(codes.flip(1)), nn.Embedding(50, 5)), generate_codes
    ),
    "frequency scaling": Case(partial(nn.Embedding, 50, 5, scale_grad_by_freq=True), generate_codes, "sequential"),
    "embedding bag": Case(partial(nn.EmbeddingBag, 50, 5, padding_idx=0), generate_codes),
    "tied embedding": Case(build_tied_embedding, generate_codes),
    "lstm": Case(partial(build_recurrent, nn.LSTM, num_layers=2, bidirectional=True), (5, 6)),
    "projected lstm": Case(partial(build_recurrent, nn.LSTM, proj_size=3, bias=False), (5, 6)),
    "gru": Case(partial(build_recurrent, nn.GRU, num_layers=2), (5, 6)),
    "rnn": Case(partial(build_recurrent, nn.RNN, nonlinearity="relu"), (5, 6)),
    "lstm over rows": Case(partial(build_recurrent, nn.LSTM), (6,)),
    "packed lstm": Case(
        lambda: Composite(run_packed, nn.Embedding(50, 6), nn.LSTM(6, 8)), generate_codes, "sequential"
    ),
    "masked encoder": Case(partial(build_masked_encoder, 0), generate_codes),
    "causal decoder": Case(
        lambda: Composite(
            lambda layer, rows: layer(rows, rows.flip(1), torch.ones(5, 5).triu(1).bool(), tgt_is_causal=True),
            nn.TransformerDecoderLayer(8, 2, 16, 0, batch_first=True),
        ),
        (5, 8),
    ),
    "mask for each head": Case(
        lambda: Composite(
            lambda layer, rows: layer(rows, (rows @ rows.mT).repeat_interleave(2, dim=0) / 8),
            nn.TransformerEncoderLayer(8, 2, 16, 0, batch_first=True, norm_first=True),
        ),
        (5, 8),
    ),
    "attention over rows": Case(partial(nn.TransformerEncoderLayer, 8, 2, 16, 0), (1, 8)),
    "attention weights": Case(
        lambda: Composite(lambda layer, rows: layer(*[rows] * 3)[0], nn.MultiheadAttention(8, 2, batch_first=True)),
        (5, 8),
    ),
}

RANDOM_CASES = {
    "dropout": Case(lambda: nn.Sequential(nn.Linear(WIDTH, 32), nn.ReLU(), nn.Dropout(0.5))),
    "channel dropout": Case(lambda: nn.Sequential(nn.Conv2d(3, 8, 3), nn.Dropout2d(0.5, inplace=True)), (3, 5, 5)),
    "attention dropout": Case(partial(build_masked_encoder, 0.3), generate_codes),
    "lstm dropout": Case(partial(build_recurrent, nn.LSTM, num_layers=2, dropout=0.5), (5, 6)),
    "alpha dropout": Case(lambda: nn.Sequential(nn.Linear(WIDTH, 8), nn.AlphaDropout(0.5)), (WIDTH,), "sequential"),
    "gaussian noise": combine_linear_layers(lambda first, _, rows: first(rows + torch.randn_like(rows)), "sequential"),
    "python generator": combine_linear_layers(lambda first, _, rows: first(rows * random.gauss(0, 1)), "sequential"),
    "numpy generator": combine_linear_layers(lambda first, _, rows: first(rows * np.random.randn()), "sequential"),
    "own generator": Case(OwnGeneratorModel, (WIDTH,), "sequential"),
}

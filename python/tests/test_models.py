"""For each model: the sum matches a plain loop, and no patient changes another's contribution."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import TensorDataset

from local_round import LocalTrainer, compute_losses, compute_relative_error, sum_clipped_gradients
from model_cases import DETERMINISTIC_CASES, RANDOM_CASES
from pomona.torch import load_weights

pytestmark = pytest.mark.filterwarnings("ignore")

ROW_COUNTS = [2, 1, 3, 1, 1, 2, 5, 1] * 4 + [20, 70]
LEDGER_INDEXES = np.random.default_rng(0).permutation(np.repeat(np.arange(len(ROW_COUNTS)), ROW_COUNTS))
LOSS_FUNCTION = nn.CrossEntropyLoss()


def create_trainer(case, **options):
    """Return a model, its dataset, and a trainer whose round has other weights than the model's."""
    torch.manual_seed(0)
    model = case.build_model()
    inputs = torch.stack([case.generate_row() for _ in LEDGER_INDEXES])
    dataset = TensorDataset(inputs, torch.randint(3, (len(inputs),)))
    trainer = LocalTrainer(model, dataset, LEDGER_INDEXES, LOSS_FUNCTION, **options)
    for weight in trainer.weights.values():
        weight += torch.randn_like(weight) / 20
    return model, dataset, trainer


def describe_model(model):
    tensors = [*model.named_parameters(remove_duplicate=False), *model.named_buffers(remove_duplicate=False)]
    return (
        [(name, id(tensor), tensor.tolist(), tensor.requires_grad, tensor.grad) for name, tensor in tensors],
        [(id(module), module.training, sorted(vars(module))) for module in model.modules()],
    )


def check_patient_removal(trainer, clip_norm):
    full_sum = trainer.run_round()
    for patient in 0, 1, 6, 32:
        difference = full_sum - trainer.run_round([index for index in range(len(ROW_COUNTS)) if index != patient])
        assert 0 < np.linalg.norm(difference) <= clip_norm
        # If the patient changed another's float32 rounding, this would be above 1e-8.
        assert np.linalg.norm(difference - trainer.run_round([patient])) < 1e-12 * clip_norm


@pytest.mark.parametrize("name", DETERMINISTIC_CASES)
def test_sum_matches_plain_loop_and_bounds_each_patient(name):
    # At this clip norm, most models have both clipped and unclipped patients.
    case, clip_norm = DETERMINISTIC_CASES[name], 3
    model, dataset, trainer = create_trainer(case, clip_norm=clip_norm)
    assert trainer.get_strategy() == case.expected_strategy, trainer.sequential_reason
    assert trainer.batched_row_counts in (set(), {1, 2, 3, 5}), trainer.sequential_reason
    description, actual = describe_model(model), trainer.run_round()
    assert describe_model(model) == description
    check_patient_removal(trainer, clip_norm)

    load_weights(model, trainer.weights)
    expected = sum_clipped_gradients(model, compute_losses(model, dataset, LEDGER_INDEXES, LOSS_FUNCTION), clip_norm)
    assert compute_relative_error(actual, expected) < 1e-5


@pytest.mark.parametrize("vectorize", [True, False])
@pytest.mark.parametrize("name", RANDOM_CASES)
def test_seeded_randomness_does_not_couple_patients(name, vectorize):
    _, _, trainer = create_trainer(RANDOM_CASES[name], vectorize=vectorize)
    assert trainer.get_strategy() == (RANDOM_CASES[name].expected_strategy if vectorize else "sequential")
    check_patient_removal(trainer, 1)


@pytest.mark.parametrize(
    "name",
    ["dense", "mean of rows", "checkpoint", "frozen backbone", "packed lstm", "attention dropout", "lstm dropout"],
)
def test_evaluation_matches_plain_loop(name):
    model, dataset, trainer = create_trainer((DETERMINISTIC_CASES | RANDOM_CASES)[name], task="multiclass")
    rows = trainer.run_round()
    load_weights(model.eval(), trainer.weights)
    for patient in range(len(ROW_COUNTS)):
        (inputs, labels), actual = dataset[patient == LEDGER_INDEXES], rows[rows["patient"] == patient]
        assert actual["loss"] == pytest.approx(LOSS_FUNCTION(model(inputs), labels).item(), rel=1e-4)
        assert actual["label"].tolist() == labels.tolist()
        assert actual["prediction"].tolist() == model(inputs).argmax(dim=1).tolist()

"""State that only a patient, a cache or an installed package reaches does not pass to the next patient."""

import importlib
import importlib.util
import itertools
import os
import sys
import weakref
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, lru_cache, partial
from types import SimpleNamespace
from typing import ClassVar, NamedTuple, Protocol

import numpy as np
import pandas as pd
import pytest
import torch
from torch import nn
from torch.nn import functional

from local_round import LocalStudy, check_study
from pomona._references import ObjectGraph, find_patient_references

# Without restoration, the first patient would scale the others.
VALUES = [1000.0, 2.0, 3.0, 4.0]
MAXIMA = [1.0]
GENERATOR = np.random.default_rng(0)


def swap_maximum(maxima, value):
    """Return 1 unless an earlier call's state has remained."""
    previous, maxima[0] = float(maxima[0]), max(float(maxima[0]), value)
    return previous


@dataclass
class GlobalPatient:
    value: float

    def __call__(self):
        return swap_maximum(MAXIMA, self.value)


@dataclass
class AttributePatient:
    value: float
    maxima: ClassVar = [1.0]

    def __call__(self):
        return swap_maximum(self.maxima, self.value)


class TuplePatient(NamedTuple):
    value: float

    def __call__(self):
        return swap_maximum(MAXIMA, self.value)


class UncopiedPatient(SimpleNamespace):
    def __deepcopy__(self, _):
        return self

    def __call__(self):
        return swap_maximum(self.maxima, self.value)


class CopyingPatient(SimpleNamespace):
    def __deepcopy__(self, _):
        return CopyingPatient(value=swap_maximum(MAXIMA, self.value))

    def __call__(self):
        return self.value


class CallablePatient(Protocol):
    def __call__(self): ...


class ProtocolPatient(CallablePatient):
    def __init__(self, value):
        self.value = value

    def __call__(self):
        return swap_maximum(MAXIMA, self.value)


class Singleton(type):
    instances: ClassVar = {}

    def __call__(cls):
        return cls.instances.setdefault(cls, super().__call__())


class Scaler(metaclass=Singleton):
    def __init__(self):
        self.maxima = [1.0]


def create_cached_patient(get_maxima):
    return lambda value, _: lambda: swap_maximum(get_maxima(), value)


def warm_cache(function):
    function()
    return function


# Each maps a value and a shared list to a patient, who is a function.
PATIENT_BUILDERS = {
    "global variable": lambda value, _: GlobalPatient(value),
    "class attribute": lambda value, _: AttributePatient(value),
    "named tuple": lambda value, _: TuplePatient(value),
    "subclass of a protocol": lambda value, _: ProtocolPatient(value),
    "bound method": lambda value, _: GlobalPatient(value).__call__,
    "closure": lambda value, maxima: lambda: swap_maximum(maxima, value),
    "factory": lambda value, maxima: defaultdict(lambda: swap_maximum(maxima, value)),
    "object that is its own copy": lambda value, maxima: UncopiedPatient(value=value, maxima=maxima),
    "copy method": lambda value, _: CopyingPatient(value=value),
    "cache": create_cached_patient(cache(lambda: torch.ones(1))),
    "cache of a library's decorator": create_cached_patient(cache(torch.no_grad()(lambda: torch.ones(1)))),
    "cache of a library's function": create_cached_patient(partial(cache(torch.ones), 1)),
    "singleton": create_cached_patient(lambda: Scaler().maxima),
    "warm cache": create_cached_patient(warm_cache(cache(lambda: torch.ones(1)))),
    "warm bounded cache": create_cached_patient(warm_cache(lru_cache(1)(lambda: torch.ones(1)))),
}


def compute_loss(model, patient):
    return model(torch.tensor([float(patient[0] if isinstance(patient, dict) else patient())]))


def create_study(patients, example):
    return LocalStudy(nn.Linear(1, 1, bias=False), patients, compute_loss, [example], 1e6)


@pytest.mark.parametrize("has_example", [True, False])
@pytest.mark.parametrize("name", PATIENT_BUILDERS)
def test_state_that_only_a_patient_reaches_is_restored(name, has_example):
    maxima = [1.0]
    *patients, example = (PATIENT_BUILDERS[name](value, maxima) for value in [*VALUES, 5.0])
    study = create_study(patients, example if has_example else {0: 1})
    assert [study.run_round().item() for _ in range(2)] == [len(VALUES)] * 2


@pytest.mark.parametrize("max_size", [None, 1, 2])
@pytest.mark.parametrize("first_key", ["warm", "other"])
def test_warm_cache_keeps_its_entries(max_size, first_key):
    def is_table_cached(key="warm"):
        return load_table.cache_info().currsize == 1 and (load_table(key) is table) == (key == "warm")

    table = (load_table := lru_cache(max_size)(lambda _: torch.ones(1)))("warm")
    study = create_study([lambda: is_table_cached(first_key), *[is_table_cached] * 20], is_table_cached)
    assert [study.run_round().item() for _ in range(2)] == [21, 21]


def test_example_that_would_empty_a_filled_cache_is_refused():
    (load_value := lru_cache(2)(lambda value: value))(1)
    with pytest.raises(ValueError, match=r"use functools\.cache"):
        create_study([lambda: load_value(1)], lambda: load_value(2))


def test_pandas_patient_needs_no_snapshot_of_its_own():
    frame = pd.DataFrame({"patient": [1, 1, 2], "value": [1.0, 2.0, 3.0]})
    for patient in (frame, next(iter(frame.groupby("patient")))[1], frame.iloc[0]):
        assert find_patient_references(patient).shared == []
    reference = weakref.ref(shared := GlobalPatient(1.0))
    assert any(item is reference for item in find_patient_references([reference, shared]).shared)


class DrawingPatient(SimpleNamespace):
    def __call__(self):
        return (self.generator or GENERATOR).random()


@pytest.mark.parametrize("generator", [None, np.random.default_rng(0)])
def test_generator_that_only_a_patient_reaches_has_a_stream_for_each_round(generator):
    study = create_study([DrawingPatient(generator=generator)] * 2, {0: 1})
    draws = [study.run_round([patient], key).item() for key in (b"1", b"2") for patient in (0, 1)]
    assert len(set(draws)) == 4
    assert study.run_round(key=b"2").item() == pytest.approx(sum(draws[2:]))


def test_state_of_one_patient_that_cannot_be_saved_fails_only_that_patient():
    iterator = iter([1])
    study = create_study([lambda: next(iterator), lambda: 2], {0: 1})
    assert (study.run_round().item(), study.zeroed_counts) == (2, {"ValueError": 1})


def test_counter_fails_only_the_patient_who_advances_it():
    counter = itertools.count(2)
    study = create_study([lambda: next(counter), lambda: int(repr(counter) == "count(2)")], lambda: bool(counter))
    assert (study.run_round().item(), study.zeroed_counts) == (1, {"RestorationError": 1})


PACKAGE_SOURCE = """
import torch

maximum = 1.0


def swap_maximum(value):
    global maximum
    previous, maximum = maximum, max(maximum, value)
    return previous


class CodeModel(torch.nn.Embedding):
    def forward(self, code):
        try:
            return super().forward(code)
        except IndexError:
            return super().forward(torch.zeros_like(code))
"""


@pytest.fixture
def installed_package(tmp_path, monkeypatch):
    """The module `study_package`, as pip's --target leaves it."""
    (tmp_path / "study_package.py").write_text(PACKAGE_SOURCE)
    (tmp_path / "study_package-1.dist-info").mkdir()
    (tmp_path / "study_package-1.dist-info/RECORD").write_text("study_package.py,,\n")
    monkeypatch.syspath_prepend(tmp_path)
    yield
    sys.modules.pop("study_package", None)


@pytest.mark.parametrize("is_imported", [True, False])
def test_state_of_an_installed_package_is_restored(installed_package, is_imported):
    def compute_package_loss(model, value):
        if value == 1:
            return model(torch.ones(1))
        import study_package

        return model(torch.tensor([study_package.swap_maximum(value)]))

    if is_imported:
        importlib.import_module("study_package")
    study = LocalStudy(nn.Linear(1, 1, bias=False), VALUES, compute_package_loss, [1], 1e6)
    assert [study.run_round().item() for _ in range(2)] == [len(VALUES)] * 2


def test_exception_handler_of_an_installed_package_takes_effect(installed_package):
    model, codes = importlib.import_module("study_package").CodeModel(4, 1), list(torch.tensor([[1], [999]]))
    assert not check_study(model, codes, lambda model, code: model(code).sum(), codes[:1]).zeroed_counts


def test_dropout_rate_that_is_a_tensor_is_computed_alone():
    def compute_dropout_loss(model, patient):
        return model(functional.dropout(patient["x"], patient["rate"])).sum()

    patients = [{"x": torch.ones(4), "rate": torch.tensor(rate)} for rate in (0.0, 1.0, 0.5)]
    study = LocalStudy(nn.Linear(4, 1, bias=False), patients[:2], compute_dropout_loss, patients[2:], 100)
    assert study.run_round().tolist() == [1] * 4
    assert "a tensor in place of a number" in study.sequential_reason


def test_state_of_a_namespace_package_is_restored(tmp_path, monkeypatch):
    (tmp_path / "study_namespace").mkdir()
    (tmp_path / "study_namespace/scaling.py").write_text(PACKAGE_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    package = __import__("study_namespace.scaling")

    def compute_package_loss(model, value):
        return model(torch.tensor([package.scaling.swap_maximum(value)]))

    study = LocalStudy(nn.Linear(1, 1, bias=False), VALUES, compute_package_loss, [1.0], 1e6)
    assert [study.run_round().item() for _ in range(2)] == [len(VALUES)] * 2


def test_attribute_that_a_call_adds_to_a_module_is_removed(installed_package):
    package = importlib.import_module("study_package")

    def compute_package_loss(model, value):
        if not hasattr(package, "first_value"):
            package.first_value = value
        return model(torch.tensor([package.first_value]))

    study = LocalStudy(nn.Linear(1, 1, bias=False), VALUES, compute_package_loss, [1.0], 1e6)
    assert study.run_round().item() == sum(VALUES)


def test_global_variable_that_a_call_binds_to_a_module_is_removed():
    def compute_binding_loss(model, value):
        global bound_module
        is_bound, bound_module = "bound_module" in globals(), itertools
        return model(torch.tensor([1000.0 if is_bound else 1.0]))

    study = LocalStudy(nn.Linear(1, 1, bias=False), VALUES, compute_binding_loss, [1.0], 1e6)
    assert study.run_round().item() == len(VALUES)


LOSS_SOURCE = """
import torch


def compute_relative_loss(model, value):
    from ..scaling import swap_maximum

    return model(torch.tensor([swap_maximum(value)]))


def compute_dotted_loss(model, value):
    import study_code.scaling

    model.scaling = study_code.scaling.swap_maximum(value)
    return model(torch.tensor([model.scaling]))
"""


@pytest.mark.parametrize("name", ["compute_relative_loss", "compute_dotted_loss"])
def test_state_of_a_module_that_a_call_imports_is_restored(tmp_path, monkeypatch, name):
    (tmp_path / "study_code/losses").mkdir(parents=True)
    (tmp_path / "study_code/scaling.py").write_text(PACKAGE_SOURCE)
    (tmp_path / "study_code/losses/plain.py").write_text(LOSS_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    function = getattr(importlib.import_module("study_code.losses.plain"), name)
    try:
        assert LocalStudy(nn.Linear(1, 1, bias=False), VALUES, function, [1.0], 1e6).run_round().item() == len(VALUES)
    finally:
        for module_name in [item for item in sys.modules if item.startswith("study_code")]:
            del sys.modules[module_name]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open bug: each import ends its worker")
def test_import_that_only_patients_reach_costs_one_worker(installed_package, tmp_path):
    def record_process():
        importlib.import_module("study_package")
        (tmp_path / f"process-{os.getpid()}").touch()
        return 1

    patient_count = 2 * torch.get_num_threads() + 4
    create_study([record_process] * patient_count, lambda: 1).run_round()
    assert len(list(tmp_path.glob("process-*"))) < patient_count


def test_import_by_one_patient_is_invisible_to_the_others(installed_package):
    def import_package():
        with suppress(BaseException):
            return importlib.import_module("study_package").swap_maximum(1000)
        return 0

    def find_package():
        return 1 + 1000 * ("study_package" in sys.modules or not importlib.util.find_spec("study_package"))

    study = create_study([import_package, find_package] * 20, lambda: 1)
    assert [study.run_round().item() for _ in range(2)] == [40, 40]


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("values = iter([3, 1000])\ndef get_value(): return next(values)", 3),
        ("raise ImportError", 2),
        ("import sys\ndef get_value(): return len([sys.modules.pop(__name__), 1, 2])", 3),
    ],
)
def test_module_that_cannot_be_saved_gives_each_patient_a_process(tmp_path, monkeypatch, source, expected):
    def import_module():
        try:
            return importlib.import_module("study_module").get_value()
        except ImportError:
            return 2

    (tmp_path / "study_module.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    assert create_study([import_module] * 8, lambda: 1).run_round().item() == 8 * expected


ROWS_BY_ID = {1: torch.ones(1)}


class ConstructedPatient:
    def __init__(self, patient_id):
        self.rows = ROWS_BY_ID[patient_id]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open bug: the globals of every method are state")
def test_table_that_only_a_constructor_reads_is_no_state():
    assert id(ROWS_BY_ID) not in ObjectGraph(find_patient_references(ConstructedPatient(1)).shared).objects


def swap_file_value(directory, value):
    path = directory / "value"
    previous = path.read_text()
    # The rename keeps another worker from reading a partial value.
    (temporary_path := directory / str(os.getpid())).write_text(str(value))
    temporary_path.replace(path)
    return float(previous)


def swap_library_value(_, value):
    previous = np.get_printoptions()["precision"]
    np.set_printoptions(precision=value)
    return previous


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open bug: files and trusted libraries are not restored")
@pytest.mark.parametrize("swap_value", [swap_file_value, swap_library_value])
def test_state_in_a_file_or_a_trusted_library_reaches_no_other_patient(swap_value, tmp_path):
    (tmp_path / "value").write_text("1")
    # With more patients than workers, some worker computes two of them.
    patient_count = 2 * torch.get_num_threads() + 4
    with np.printoptions(precision=1):
        study = create_study([partial(swap_value, tmp_path, 1000)] * patient_count, lambda: 1)
        total = study.run_round().item()
    if study.zeroed_counts:
        pytest.fail(f"zeroed_counts is {study.zeroed_counts}, expected no failed patient")
    assert total == patient_count

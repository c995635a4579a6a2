# build, install, demo and test need only Go and make. lint needs golangci-lint, model-check needs Spin, and generate needs buf.
# test-python and lint-python need the packages that python-environment installs.
GO ?= go
PYTHON ?= $(firstword $(wildcard .venv/bin/python) python3)

# The vector kernels of internal/kernel, for everything that make builds, tests or lints.
# GOEXPERIMENT=nosimd leaves only their portable path, as a plain go build does.
export GOEXPERIMENT ?= simd

# Property tests use this seed; RAPID_SEED=0 draws a new one.
export RAPID_SEED ?= 1

.PHONY: build install demo test test-go test-packages test-load test-large test-simulation test-portable test-python python-environment
.PHONY: lint lint-python simulate acceptance allowance-test disaster-test upgrade-test fuzz mutation-test model-check generate clean

GO_BUILD = CGO_ENABLED=0 $(GO) build -trimpath

build:
	$(GO_BUILD) -o bin/ ./cmd/...

# Installs pomona in Go's bin directory. A plain go install would omit the vector kernels.
install:
	CGO_ENABLED=0 $(GO) install -trimpath ./cmd/pomona

demo: build
	bin/pomona demo

# The race detector links with a C compiler. Without one, the tests still run, after a warning.
RACE ?= $(if $(shell command -v $(firstword $(shell $(GO) env CC))),-race)

# These hold the kernels and the digests that pin their results, and are also tested without the experiment.
KERNEL_PACKAGES = ./internal/kernel ./internal/privacy/quantization ./internal/privacy/noise

test: test-go test-python

# Go's default runs as many packages as there are CPUs, as many tests in each, and each process on every CPU. With a
# cluster for each test, that starves the nodes until leases expire. So PACKAGE_JOBS packages run at once, each with
# TEST_JOBS tests, and each process has TEST_CPUS threads. nproc prints OMP_NUM_THREADS if it is set, as it often is for PyTorch.
JOBS ?= $(shell OMP_NUM_THREADS= nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
PACKAGE_JOBS ?= $(shell echo $$(($(JOBS) < 16 ? 2 : 6)))
TEST_JOBS ?= $(shell echo $$(($(JOBS) < 16 ? 2 : 4)))
TEST_CPUS ?= $(shell echo $$(($(JOBS) < 6 ? $(JOBS) : 6)))

# See clustertest.RaceEnvironment, which gives this option to the processes that tests start.
export GORACE ?= clear_shadow_mmap_threshold=25165824

# Cluster tests run a binary that they build themselves, which the test cache does not track.
GO_TEST = GOMAXPROCS=$(TEST_CPUS) $(GO) test -count=1 -timeout 20m $(TEST_FLAGS)
GO_RACE_TEST = $(if $(RACE),CGO_ENABLED=1 )$(GO_TEST) $(RACE)

# These parts and test-python are independent, so make --jobs can run them at once.
test-go: test-packages test-load test-large test-simulation test-portable

# go test starts packages in the order of its arguments, so the slowest come first.
SLOW_PACKAGES = ./internal/backup ./internal/ledger ./internal/ledger/coordinator ./internal/training/aggregator ./internal/cli/hospital \
	./internal/ledger/membership ./internal/verify/mutation ./internal/verify/disaster
test-packages:
	$(if $(RACE),,$(warning testing without the race detector, which needs a C compiler))
	$(GO_RACE_TEST) -p $(PACKAGE_JOBS) -parallel $(TEST_JOBS) $(SLOW_PACKAGES) \
		$$($(GO) list ./... | grep -Ev '/internal/verify/(simulation|bench|bench/fleet)$$')

# A test of the load generator keeps about 1.5 CPUs busy, so those tests run one at a time.
test-load:
	$(GO_RACE_TEST) -p 1 -parallel 1 ./internal/verify/bench ./internal/verify/bench/fleet

# The largest model and the largest responses are too slow for the race detector.
test-large:
	$(if $(RACE),$(GO_TEST) -p 1 -run 'TestLargeModel|TestOversizedBatchReads|TestStudyListJoinsPages' ./internal/training/aggregator ./internal/ledger)

# A simulation runs in one goroutine, so the race detector would only slow it. Its clock is simulated, so it can yield its CPUs.
test-simulation:
	GOGC=400 nice env $(GO_TEST) ./internal/verify/simulation

test-portable:
	GOEXPERIMENT=nosimd $(GO_TEST) $(KERNEL_PACKAGES)

# Runs SEEDS seeds of each simulation workload that matches WORKLOAD, in JOBS processes.
FIRST_SEED ?= 1
SEEDS ?= 1000
WORKLOAD ?= Archive|Ledger|Merges|Replication
simulate:
	CGO_ENABLED=0 $(GO) test -c -o bin/simulation.test ./internal/verify/simulation
	internal/verify/simulation/run-seeds bin/simulation.test '$(WORKLOAD)' $(FIRST_SEED) $(SEEDS) $(JOBS)

# Checks the promises on a local cluster, with DURATION of faults that match SCENARIO. SEED=0 draws a seed.
DURATION ?= 3m
SEED ?= 0
REPLICAS ?= 3
acceptance: build
	PYTHONPATH=python/src $(GO) run ./acceptance -python $(PYTHON) -duration $(DURATION) -seed $(SEED) -replicas $(REPLICAS) -scenario '$(SCENARIO)'

# Destroys a loaded ledger at MOMENTS random moments of each scenario that matches SCENARIO, and checks each restore.
# It then injects every storage fault at every call of a restore.
MOMENTS ?= 50
disaster-test:
	$(GO) test -count=1 -timeout 0 -parallel $(TEST_JOBS) -v -run 'TestRestoreKeepsItsGuarantees/($(SCENARIO))' ./internal/verify/disaster \
		-moments $(MOMENTS) -seed $(FIRST_SEED) -check-times
	$(GO) test -count=1 -timeout 0 -v -run TestOneStorageFaultLosesNothing ./internal/backup -fault-count 0 -fault-seed $(FIRST_SEED)

# Checks projects' grants under faults, and 600 studies that arrive in two minutes. OLD_POMONA repeats those with an earlier release.
allowance-test:
	$(GO) test -count=1 -timeout 0 -v ./internal/verify/allowance -seed $(FIRST_SEED) -fault-duration 25s -arrival-duration 120s
	$(if $(OLD_POMONA),$(GO) test -count=1 -timeout 0 -v -run Arriving ./internal/verify/allowance \
		-seed $(FIRST_SEED) -arrival-duration 120s -old-binary '$(abspath $(OLD_POMONA))')

# Upgrades a loaded cluster from the release at OLD_POMONA in each order of roles, and tries each rollback.
# That release's pomona-bench must be beside it.
upgrade-test: build
	JOBS=$(TEST_JOBS) internal/verify/bench/upgrade/run-all '$(OLD_POMONA)' --replicas $(REPLICAS)

# Runs each fuzz test whose "PACKAGE NAME" matches FUZZ for FUZZTIME. FUZZ_JOBS of them run at once, and share the CPUs.
# Without a bound, minimizing each new input of a large seed takes nearly all of the time.
FUZZ ?= .
FUZZTIME ?= 10s
FUZZ_JOBS ?= 1
fuzz:
	@targets=$$(grep -rEo --include='*_test.go' '^func Fuzz[A-Za-z0-9_]*' client cmd experiments internal | sed -E 's|(.*)/[^/]*:func |./\1 |' | grep -E '$(FUZZ)') && \
	echo "$$targets" | xargs -n 2 -P $(FUZZ_JOBS) sh -c \
		'if output=$$($(GO) test "$$0" -run "^$$" -fuzz "^$$1$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 100x -parallel $$((($(JOBS) + $(FUZZ_JOBS) - 1) / $(FUZZ_JOBS))) 2>&1); \
		then echo "ok   $$0 $$1 $$(echo "$$output" | grep -o "execs: [0-9]*" | tail -n 1)"; else echo "FAIL $$0 $$1"; echo "$$output"; exit 1; fi'

# Seeds each defect that matches DEFECT, and requires a check to catch it.
DEFECT ?= .
mutation-test:
	$(GO) test -count=1 -timeout 0 -parallel 2 -v -run 'TestEachDefectIsCaught/($(DEFECT))' ./internal/verify/mutation -mutate

PYTHON_MODULES = build hatchling matplotlib mypy pandas pip pytest ruff safetensors sklearn tensorboard tomli_w torch tqdm
CHECK_PYTHON_MODULES = $(PYTHON) -c 'import importlib.util, sys; sys.exit(not all(map(importlib.util.find_spec, sys.argv[1:])))' $(PYTHON_MODULES) 2>/dev/null

# pytest runs one test at a time, so each file gets its own process, and PYTHON_JOBS of them run at once, slowest first.
# REQUIRE_PYTHON=1 fails instead of skipping.
PYTHON_JOBS ?= $(shell echo $$(($(JOBS) < 16 ? 1 : 4)))
SLOW_PYTHON_TESTS = $(patsubst %,python/tests/test_%.py,differential allowlist training runner neighbors)
PYTHON_TESTS = $(SLOW_PYTHON_TESTS) $(filter-out $(SLOW_PYTHON_TESTS),$(wildcard python/tests/test_*.py))
test-python:
	@if $(CHECK_PYTHON_MODULES); then echo $(PYTHON_TESTS) | xargs -n 1 -P $(PYTHON_JOBS) sh -c \
		'if output=$$($(PYTHON) -m pytest --quiet --tb=short "$$0" 2>&1); \
		then echo "ok   $$0 $$(echo "$$output" | tail -n 1)"; else echo "FAIL $$0"; echo "$$output"; exit 1; fi'; else \
		echo "SKIPPED the Python tests: $(PYTHON) lacks one of $(PYTHON_MODULES). 'make python-environment' installs them."; \
		test -z "$(REQUIRE_PYTHON)"; fi

# Creates .venv from conda-forge if micromamba is installed, and otherwise with pip.
python-environment:
	@if $(CHECK_PYTHON_MODULES); then echo "$(PYTHON) has every package"; elif command -v micromamba >/dev/null; then \
		micromamba create --yes --quiet --prefix "$(CURDIR)/.venv" --override-channels --channel conda-forge python=3.11 \
			'pytorch-cpu=2.13' 'mypy=2.3' 'ruff=0.16' hatchling matplotlib-base numpy pandas pip pytest python-build safetensors \
			scikit-learn tensorboard tomli-w tqdm; \
	else python3 -m venv .venv && .venv/bin/python -m pip install --editable './python[dev]'; fi

lint-python:
	$(PYTHON) -m ruff check .
	$(PYTHON) -m ruff format --check .
	$(PYTHON) -m mypy --config-file python/pyproject.toml python/src

lint:
	$(GO) vet ./...
	golangci-lint run --allow-parallel-runners ./...
	GOEXPERIMENT=nosimd golangci-lint run --allow-parallel-runners ./internal/kernel

model-check:
	nice spec/check

generate:
	buf generate
	buf generate --template buf.gen.codecs.yaml
	$(GO) test -count=1 ./internal/verify/reference -update

clean:
	rm -rf bin

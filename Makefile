# A front end to CMake. Programs are written to $(BUILD_DIRECTORY)/bin.
BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
JOBS ?= $(shell scripts/get-job-count)
# Many tests run several node processes, so each gets two cores.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 1) / 2 )))
# A reproduction loads a whole cluster, so each gets five cores. The tests' ports suffice for six.
REPRODUCTION_JOBS ?= $(shell echo $$(( $(JOBS) < 30 ? ($(JOBS) + 4) / 5 : 6 )))

.PHONY: programs optimized all previous-release test faults reproductions known-issues demo clients package clean configure
.NOTPARALLEL:

programs: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target programs

# Replaces the program `tandemkv` by the profile-guided one of the packages and the benchmarks. It
# compiles twice more and runs a local cluster (journal/network/request-path.md).
optimized: programs
	JOBS=$(JOBS) scripts/build-optimized $(BUILD_DIRECTORY)/optimized $(BUILD_DIRECTORY)/bin

all: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)

# The upgrade test needs the previous release, which a checkout without the history cannot build.
previous-release: configure
	! git cat-file -e a6db2276 || JOBS=$(JOBS) scripts/build-release a6db2276 $(BUILD_DIRECTORY)/releases/a6db2276

test: all previous-release
	scripts/install-packages test clients
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(TEST_JOBS) --timeout 600 --output-on-failure

faults: programs previous-release
	scripts/install-packages test
	cmake --build $(BUILD_DIRECTORY) --target disk_stall
	python3 -B tests/faults --bin-directory $(BUILD_DIRECTORY)/bin

reproductions: programs
	scripts/install-packages test monitoring
	TANDEMKV_BIN_DIRECTORY=$(abspath $(BUILD_DIRECTORY))/bin PYTHONPATH=tests/support \
	  /usr/bin/python3 -B -m pytest -q -rfsX -p no:cacheprovider -o markers=ci \
	  -n $(REPRODUCTION_JOBS) $(REPRODUCTION_OPTIONS) tests/reproductions/test_reproductions.py

known-issues: REPRODUCTION_OPTIONS = -m ci
known-issues: reproductions

demo: programs
	python3 bench/scripts/demo.py --bin-directory $(BUILD_DIRECTORY)/bin

clients: configure
	scripts/install-packages clients
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target tandemkv_c
	python3 -B clients/build_packages.py --library $(BUILD_DIRECTORY)/lib/libtandemkv.so

package: optimized
	scripts/install-packages package
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B dist

clean:
	cmake --build $(BUILD_DIRECTORY) --target clean

configure:
	scripts/install-packages build
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)

# A front end to CMake. Programs are written to $(BUILD_DIRECTORY)/bin.
BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
JOBS ?= $(shell scripts/get-job-count)
# Many tests run several node processes, so each gets two cores.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 1) / 2 )))

.PHONY: programs test faults demo package clean configure
.NOTPARALLEL:

programs: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target programs

test: configure
	scripts/install-packages test
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(TEST_JOBS) --timeout 600 --output-on-failure

faults: programs
	scripts/install-packages test
	python3 -B tests/faults --bin-directory $(BUILD_DIRECTORY)/bin

demo: programs
	python3 bench/scripts/demo.py --bin-directory $(BUILD_DIRECTORY)/bin

package: programs
	scripts/install-packages package
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B dist

clean:
	cmake --build $(BUILD_DIRECTORY) --target clean

configure:
	scripts/install-packages build
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)

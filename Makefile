# make build   leaves the program at build/bin/punctual
# make demo    runs the pilot plant live through a short alarm
# make test    runs the linters, the sanitizers and the tests
# make figures measures all routers, and rewrites docs/figures.md
# make package makes a Debian package in build/
# Each first installs the Debian packages that it needs and that are missing.

export JOBS ?= $(shell nproc)
# The parts that keep the promises, and those that read users' files.
SANITIZED := core mesh join manage data_plane scheduler ends wire gateway controller store plant stories garbled
CTEST := ctest -j $(JOBS) --output-on-failure --no-tests=error --no-label-summary

.PHONY: build demo test lint sanitize live ctest figures package clean configure test-packages test-programs
.NOTPARALLEL:

build: configure
	cmake --build build -j $(JOBS) --target product

demo: build
	build/bin/punctual run plants/pilot plants/pilot/scenarios/demo.toml

test: lint sanitize live ctest

lint: test-packages configure
	tools/lint

sanitize: SUITES := $(notdir $(wildcard $(SANITIZED:%=tests/%)))
sanitize: test-packages
	cmake -G Ninja -B build-sanitize -DPUNCTUAL_SANITIZE=ON
	cmake --build build-sanitize -j $(JOBS) --target $(SUITES:%=test_%)
	$(CTEST) --test-dir build-sanitize -L "^($$(echo $(SUITES) | tr ' ' '|'))$$" -LE python

# Apart from the rest, so that no simulation runs beside them.
live: test-programs
	$(CTEST) --test-dir build -L '^live$$'

ctest: test-programs
	$(CTEST) --test-dir build -LE '^live$$'

test-programs: test-packages configure
	cmake --build build -j $(JOBS)

figures: build
	tools/install-packages packages-test.txt
	tools/make_figures.py --jobs $(JOBS)

package: build
	cpack --config build/CPackConfig.cmake -B build

clean:
	rm -rf build build-sanitize

configure:
	tools/install-packages packages.txt
	cmake -G Ninja -B build

test-packages:
	tools/install-packages packages.txt packages-test.txt

# make build   leaves the program at build/bin/punctual
# make demo    runs the pilot plant live through a short alarm
# make test    runs the linters, the sanitizers and the tests, side by side
# make figures measures all routers, and rewrites docs/figures.md
# make package makes a Debian package in build/
# Each first installs the Debian packages that it needs and that are missing.

export JOBS ?= $(shell nproc)
# The parts that keep the promises, and those that read users' files.
SANITIZED := core mesh join manage data_plane scheduler ends wire gateway controller store plant stories garbled
SUITES := $(notdir $(wildcard $(SANITIZED:%=tests/%)))
CTEST := ctest --output-on-failure --no-tests=error --no-label-summary
# Tests that run against the wall clock mostly wait, so ctest is given more places than there are cores.
PLACES := $(shell expr $(JOBS) \* 3 / 2)

.PHONY: build demo test lint sanitize live ctest figures package clean configure test-packages test-programs
.PHONY: sanitize-programs durations
.NOTPARALLEL:

build: configure
	cmake --build build -j $(JOBS) --target product

demo: build
	build/bin/punctual run plants/pilot plants/pilot/scenarios/demo.toml

test: test-packages configure
	@tools/stages 'test-programs ctest' 'sanitize-programs sanitize' lint

# Lint has no long step, so it takes the cores that the builds and tests leave.
lint: test-packages configure
	chrt --idle 0 tools/lint

# A test with a gate on many seeds plays only its own here. The ordinary build judges the rate.
# Looking for uses of a returned function's stack, which GCC's sanitizer does not do, would take 40% longer.
sanitize: sanitize-programs
	ASAN_OPTIONS=detect_stack_use_after_return=0 PUNCTUAL_ONE_SEED=1 $(CTEST) -j $(JOBS) --test-dir build-sanitize \
		-L "^($$(echo $(SUITES) | tr ' ' '|'))$$" -LE python

# GCC's sanitizers make a simulation nearly three times as slow as Clang's do. The build goes before the other
# lane's tests, so that the longest sanitized tests start early.
sanitize-programs: test-packages
	CXX=clang++-22 cmake -G Ninja -B build-sanitize -DPUNCTUAL_SANITIZE=ON
	nice -n 10 cmake --build build-sanitize -j $(JOBS) --target $(SUITES:%=test_%) -- -k 0

live: test-programs
	$(CTEST) -j $(PLACES) --test-dir build -L '^live$$'

ctest: test-programs
	$(CTEST) -j $(PLACES) --test-dir build

test-programs: test-packages configure
	tools/install-opcua
	tools/install-sparkplug
	cmake --build build -j $(JOBS) -- -k 0

# After `make test`, keeps the times of its slow tests, by which a new build folder starts the longest first.
durations:
	awk 'NF == 3 && $$3 >= 5 { print $$1, 1, int($$3) }' build/Testing/Temporary/CTestCostData.txt | sort > tests/durations.txt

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

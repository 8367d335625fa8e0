# The front door. Each target installs the Debian packages that it lacks, and leaves the rest to CMake.

JOBS ?= $(shell nproc)

# The tests check the metrics and the alert rules with promtool, and take positions from gpsd.
TEST_TOOLS := build/tools/prometheus build/tools/gpsd
export PATH := $(PATH):$(CURDIR)/build/tools/prometheus/usr/bin

NATIVE := $(shell dpkg --print-architecture 2> /dev/null)
ARCH ?= $(NATIVE)
PACKAGED := $(if $(filter-out $(NATIVE),$(ARCH)),$(ARCH),release)
ARM64_TESTS := car_tests ledger_tests relay_tests security_tests base_tests wire_tests
ARM64_MEDIA := Blocks.*:Vp8.*:PlainVp8.*
THREADED := sidelink node_tests library_tests media_tests example_sender example_row_sender example_receiver
EMULATE_ARM64 := qemu-aarch64 -L $(CURDIR)/build/sysroot-arm64

# The kinds of test to run, as tests/run_tests names them. Only the last needs the machine to itself.
TIME := virtual untimed timed
ALL_ERRORS := -- -k 0
export JOBS

.PHONY: all demo test check ci-full tools test-arm64 stream-arm64 arm64-programs sanitize races races-programs sanitize-programs lint format package archive image benchmarks bench-peers bench-relay bench-metro bench-ns3 clean help
.NOTPARALLEL:

all: build/release/build.ninja  ## Build build/release/sidelink
	@packages/install build
	cmake --build --preset release -j $(JOBS) --target sidelink sidelink_gstreamer

demo: all  ## Run three relays, two convoys and a blind corner; CLIP=file streams that clip
	build/release/sidelink demo $${CLIP:+--clip "$$CLIP"}

test: all $(TEST_TOOLS)  ## Run the tests
	@packages/install test
	cmake --build --preset release -j $(JOBS) $(ALL_ERRORS)
	tests/run_tests release '$(TIME)'

check: build/release/build.ninja $(TEST_TOOLS)  ## Build, test and lint what differs from main, or from BASE=commit
	@packages/install test lint
	cmake --preset release --log-level=WARNING
	.ci/reached

ci-full:  ## Run what .ci/run leaves out: the sanitizers, the tests on ARM64 and the static analyser
	.ci/full

tools:
	@packages/install build test lint bench package portable arm64
	@$(MAKE) --no-print-directory $(TEST_TOOLS) build/sysroot-arm64/shlibs

sanitize: sanitize-programs  ## Run the tests under ASan and UBSan
	tests/run_tests sanitize '$(TIME)'

sanitize-programs: build/sanitize/build.ninja $(TEST_TOOLS)
	@packages/install build test
	cmake --build --preset sanitize -j $(JOBS) $(ALL_ERRORS)

races: races-programs benchmarks  ## Run what has threads under ThreadSanitizer
	.ci/races

races-programs: build/races/build.ninja
	@packages/install build test
	cmake --build build/races -j $(JOBS) --target $(THREADED)

lint: benchmarks  ## Check the format and lint of all C++, Python, JavaScript and shell
	@packages/install lint
	.ci/lint

format:  ## Format all C++
	@packages/install lint
	git ls-files -z '*.cpp' '*.h' | xargs -0 clang-format -i

package: build/$(PACKAGED)/build.ninja  ## Build the .deb files in build/package; ARCH=arm64 builds them for that
	@packages/install build package
	cmake --build build/$(PACKAGED) -j $(JOBS) --target sidelink sidelink_api sidelink_gstreamer
	rm -f build/package/*_$(ARCH).deb  # those of an earlier version
	cpack --config build/$(PACKAGED)/CPackConfig.cmake

archive: build/$(PACKAGED)/build.ninja  ## Build an archive for any Linux with glibc 2.35; ARCH as for package
	@packages/install build package portable
	cmake --build build/$(PACKAGED) -j $(JOBS) --target sidelink sidelink_api
	packaging/archive build/$(PACKAGED) $(ARCH)

image: archive  ## Build that, and a container image of the relay and the console
	packaging/image build/$(PACKAGED) $(ARCH)

test-arm64: benchmarks arm64-programs  ## Run the codec's tests and the cores' short ones for ARM64 under emulation
	.ci/emulated --emulator '$(EMULATE_ARM64)' --jobs $(JOBS) --whole 'media_tests=$(ARM64_MEDIA)' $(ARM64_TESTS)

stream-arm64: all build/arm64/build.ninja  ## Stream to and from the program for ARM64, under emulation
	@packages/install test
	cmake --build build/arm64 -j $(JOBS) --target sidelink
	cd tests/programs && SIDELINK=$(CURDIR)/build/release/sidelink \
	  SIDELINK_ARM64="$(EMULATE_ARM64) $(CURDIR)/build/arm64/sidelink" /usr/bin/python3 -B -m unittest -v arm64_stream

arm64-programs: build/arm64/build.ninja
	@packages/install test
	cmake --build build/arm64 -j $(JOBS) --target sidelink $(ARM64_TESTS) media_tests

benchmarks: build/release/build.ninja
	@packages/install build bench
	cmake --preset release -DSIDELINK_BENCHMARKS=ON --log-level=WARNING
	cmake --build --preset release -j $(JOBS) $(ALL_ERRORS)

bench-peers: benchmarks  ## Compare with GStreamer and SRT; ARGS=--help lists the options
	bench/peers/compare.py $(ARGS)

bench-relay: benchmarks build/tools/coturn  ## Load a relay, beside coturn; ARGS=--help lists the options
	bench/relay/capacity.py $(ARGS)

bench-metro: benchmarks  ## Take one of a metro's two relays away under load; ARGS=--help lists the options
	bench/relay/metro.py run $(ARGS)

bench-ns3: benchmarks  ## Run real cars on one 802.11p channel in ns-3, as root; ARGS=--help lists the options
	@packages/install ns3
	cmake -S bench/ns3 -B build/ns3 -G Ninja --log-level=WARNING
	cmake --build build/ns3
	bench/ns3/streams.py $(ARGS)

clean:  ## Remove everything that was built
	rm -rf build

help:  ## List the targets
	@sed -n 's/^\([a-z0-9-]*\):.*## \(.*\)/\1\t\2/p' Makefile | expand -t 14

build/%/build.ninja: CMakePresets.json
	@packages/install build
	cmake --preset $* --log-level=WARNING

build/arm64/build.ninja: build/sysroot-arm64/shlibs

build/sysroot-arm64/shlibs: packages/build.txt
	@packages/install arm64
	@packages/sysroot make arm64 $(@D)

# Unpacked, because installing each would start its service.
build/tools/coturn $(TEST_TOOLS):
	@packages/install --unpack $(@F) $@

# The front door. Each target installs the Debian packages that it lacks, and leaves the rest to CMake.

JOBS ?= $(shell nproc)

# The tests check the metrics and the alert rules with promtool, and take positions from gpsd.
TEST_TOOLS := build/tools/prometheus build/tools/gpsd
export PATH := $(PATH):$(CURDIR)/build/tools/prometheus/usr/bin

NATIVE := $(shell dpkg --print-architecture 2> /dev/null)
ARCH ?= $(NATIVE)
PACKAGED := $(if $(filter-out $(NATIVE),$(ARCH)),$(ARCH),release)
ARM64_TESTS := car_tests ledger_tests relay_tests security_tests base_tests wire_tests
TOO_LONG_TO_EMULATE := LedgerModel.*:ClosingModel.*:LongOutage.*:*ForAnHour*
THREADED := sidelink node_tests library_tests media_tests example_sender example_row_sender example_receiver
EMULATE_ARM64 := qemu-aarch64 -L $(CURDIR)/build/sysroot-arm64

# TIME=virtual or TIME=real runs only the tests of that kind. The former can share a machine with other work.
TIME := virtual real
in_time = $(if $(filter $(1),$(TIME)),$(2),true)

# The tests that take real time come last, so that no other work stalls them. Each takes at least four of the
# jobs, so with four they run one at a time, as they must where each cannot have a network of its own.
run_tests = $(call in_time,virtual,ctest --preset $(1) -j $(JOBS) -LE realtime); status=$$?; \
  $(call in_time,real,ctest --preset $(1) -j $$(tests/isolated.py --probe && echo $(JOBS) || echo 4) -L realtime) && \
  exit $$status

run_arm64_units = tests/bounded $(EMULATE_ARM64) build/arm64/media_tests --gtest_filter='Vp8.*:PlainVp8.*' && \
  for tests in $(ARM64_TESTS); do for shard in $$(seq 0 23); do \
    echo GTEST_TOTAL_SHARDS=24 GTEST_SHARD_INDEX=$$shard $(EMULATE_ARM64) build/arm64/$$tests \
      "--gtest_filter='-$(TOO_LONG_TO_EMULATE)'"; \
  done; done | xargs -L 1 -P $(JOBS) tests/bounded
run_arm64_stream = cd tests/programs && SIDELINK=$(CURDIR)/build/release/sidelink \
  SIDELINK_ARM64="$(EMULATE_ARM64) $(CURDIR)/build/arm64/sidelink" /usr/bin/python3 -B -m unittest -v arm64_stream

.PHONY: all demo test test-arm64 arm64-programs sanitize races races-programs sanitize-programs lint format package benchmarks bench-peers bench-relay bench-metro bench-ns3 clean help
.NOTPARALLEL:

all: build/release/build.ninja  ## Build build/release/sidelink
	@packages/install build
	cmake --build --preset release -j $(JOBS) --target sidelink sidelink_gstreamer

demo: all  ## Run three relays and two convoys of four; CLIP=file streams that clip
	build/release/sidelink demo $${CLIP:+--clip "$$CLIP"}

test: all $(TEST_TOOLS)  ## Run the tests
	@packages/install test
	cmake --build --preset release -j $(JOBS)
	$(call run_tests,release)

sanitize: sanitize-programs  ## Run the tests under ASan and UBSan
	$(call run_tests,sanitize)

sanitize-programs: build/sanitize/build.ninja $(TEST_TOOLS)
	@packages/install build test
	cmake --build --preset sanitize -j $(JOBS)

races: races-programs  ## Run what has threads under ThreadSanitizer
	JOBS=$(JOBS) .ci/races

races-programs: build/races/build.ninja
	@packages/install build test
	cmake --build build/races -j $(JOBS) --target $(THREADED)

lint: benchmarks  ## Check the format and lint of all C++, Python, JavaScript and shell
	@packages/install lint
	JOBS=$(JOBS) .ci/lint

format:  ## Format all C++
	@packages/install lint
	git ls-files -z '*.cpp' '*.h' | xargs -0 clang-format -i

package: build/$(PACKAGED)/build.ninja  ## Build the .deb files in build/package; ARCH=arm64 builds them for that
	@packages/install build package
	cmake --build build/$(PACKAGED) -j $(JOBS) --target sidelink sidelink_api sidelink_gstreamer
	cpack --config build/$(PACKAGED)/CPackConfig.cmake

test-arm64: all arm64-programs  ## Run the cores' and the codec's tests for ARM64 under emulation, and a stream to and from it
	$(call in_time,virtual,$(run_arm64_units))
	$(call in_time,real,$(run_arm64_stream))

arm64-programs: build/arm64/build.ninja
	@packages/install test
	cmake --build build/arm64 -j $(JOBS) --target sidelink $(ARM64_TESTS) media_tests

benchmarks: all
	@packages/install bench
	cmake --preset release -DSIDELINK_BENCHMARKS=ON --log-level=WARNING
	cmake --build --preset release -j $(JOBS)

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

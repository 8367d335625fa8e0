// Scenarios in which the fault search once found a wrong bill, as it drew them.
#include <gmock/gmock.h>

#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

TEST(FoundSeed, TheAnswerToAnAttachThatWasHeldWhileTheClocksSteppedHasTheNewDay) {
  const Scenario scenario = scenario_from(R"(
    seed = 992000426
    duration_s = 33.868
    midnight_at_s = 18
    direct_resend = false
    events = [{at_s = 0.702, do = "cut", for_s = 1.297, site = [8], one_way = true, held = true, from = "cars"},
              {at_s = 1.44, do = "stall_uplink", for_s = 21.428, convoy = 1, car = 1},
              {at_s = 1.919, do = "kill", for_s = 0.043, site = [6], disk = "empty"},
              {at_s = 2.161, do = "cut", for_s = 2.787, site = [2], one_way = false, held = false, from = "relays"},
              {at_s = 4.948, do = "kill", for_s = 6.234, site = [2], disk = "kept"},
              {at_s = 12.124, do = "full_disk", for_s = 2.126, site = [2, 5, 6]},
              {at_s = 12.124, do = "cut", for_s = 1.126, site = [2], one_way = true, held = true, from = [0, 3, 4, 7, 8]},
              {at_s = 13.085, do = "kill", for_s = 0.113, site = [1], disk = "empty"},
              {at_s = 14.758, do = "slow_disk", for_s = 1.136, site = [2], ms = 129},
              {at_s = 14.764, do = "cut", for_s = 5.604, site = [2, 6], one_way = true, held = false, from = "relays"},
              {at_s = 15.245, do = "cut", for_s = 0.013, site = [2], one_way = false, held = false, from = "relays"},
              {at_s = 15.445, do = "pause", for_s = 0.491, site = [8]},
              {at_s = 15.976, do = "pause", for_s = 0.491, site = [8]},
              {at_s = 16.508, do = "pause", for_s = 0.491, site = [8]},
              {at_s = 17.039, do = "pause", for_s = 0.491, site = [8]},
              {at_s = 17.06, do = "stall_uplink", for_s = 0.365, convoy = 1, car = 0},
              {at_s = 17.513, do = "cut", for_s = 0.118, site = [2], one_way = true, held = false, from = [4]},
              {at_s = 17.571, do = "pause", for_s = 0.491, site = [8]},
              {at_s = 18.102, do = "pause", for_s = 0.491, site = [8]},
              {at_s = 18.617, do = "kill", for_s = 0.179, site = [1], disk = "empty"},
              {at_s = 18.634, do = "pause", for_s = 0.491, site = [8]},
              {at_s = 19.306, do = "full_disk", for_s = 0.255, site = [7]},
              {at_s = 19.336, do = "kill_car", for_s = 3.532, convoy = 1, car = 0},
              {at_s = 19.678, do = "cell_outage", for_s = 3.006, site = [0]},
              {at_s = 21.338, do = "full_disk", for_s = 0.472, site = [6]},
              {at_s = 21.338, do = "cut", for_s = 0.951, site = [8], one_way = false, held = false, from = [3]},
              {at_s = 21.338, do = "full_disk", for_s = 0.376, site = [6]},
              {at_s = 21.703, do = "kill", for_s = 0.006, site = [1], disk = "old"}]
    [city]
    sites = 9
    domains = 0
    metros = 1
    metro_delay_ms = [5, 40]
    backhaul_delay_ms = 1
    backhaul_loss = 0
    cells_per_site = 1
    cell_uplink_mbps = 200
    cell_downlink_mbps = 600
    close_at_s = [0, 0]
    heal_after_s = 0
    day_s = 0.2
    days_from_s = 0
    [[convoys]]
    count = 2
    receivers = 1
    chain = false
    channel = 0
    road_spacing_m = 0
    road_speed_kmh = [0, 0]
    beacons = false
    cellular_alone = false
    cell = 0
    names_cell = true
    handoff_every_s = [0, 0]
    handoff_gap_s = [0.1, 0.8]
    trip_share = 0
    trip_s = [1, 3]
    trips_end_s = 0
    start_s = [0, 0]
    join_s = [0, 0]
    session_s = [2, 20]
    idle_s = [0.05, 1]
    clock_offset_ms = [0, 0]
    clock_drift_ppm = [0, 0]
    shared_clock_ms = 0
    cars = 2
    sites = [2, 8]
    [convoys.video]
    bitrate_mbps = 0.5
    fps = 30
    size_spread = 0.1
    capture_ms = 4.73
    readout_ms = 0
    encode_ms = 16.032
    built_in = true
    triggered = false
    keyframe_every = 0
    keyframe_on_request = false
    stock_player = false
    keyframe_ratio = 3
    width = 1280
    height = 720
    adaptive = true
    decode_ms = 1.515
    [convoys.direct]
    rate_mbps = 24
    delay_ms = [1.5, 3]
    reorder_share = 0.02
    reorder_ms = [1, 4]
    duplicate_share = 0.05
    fade_loss = 0.005
    fade_ms = 1
    burst_loss = 0.02
    burst_s = [1, 4]
    burst_level = [0.2, 1]
    shared = 0.5
    at_receiver = 0
    channel_share = 0.7
    turns = true
    priority = true
    crowding = 0
    [convoys.cellular]
    leg_delay_ms = [1.5, 20]
    hold_ms = 0
    spike_ms = 120
    spike_share = 0.01
    spike_length_ms = [50, 350]
    loss = 0.001
    duplicate_share = 0
    overhead_bytes = 48
    handoff_outage_ms = [20, 50]
    handoff_new_address = false
    silent_outages = false
    drx_inactivity_ms = 0
    drx_on_ms = 10
    drx_short_cycle_ms = 40
    drx_short_cycles = 4
    drx_long_cycle_ms = 320
    [[convoys]]
    count = 1
    receivers = 2
    chain = false
    channel = 0
    road_spacing_m = 0
    road_speed_kmh = [0, 0]
    beacons = false
    cellular_alone = false
    cell = 0
    names_cell = true
    handoff_every_s = [0, 0]
    handoff_gap_s = [0.1, 0.8]
    trip_share = 0
    trip_s = [1, 3]
    trips_end_s = 0
    start_s = [0, 0]
    join_s = [0, 0]
    session_s = [5, 10]
    idle_s = [1, 5]
    clock_offset_ms = [0, 0]
    clock_drift_ppm = [0, 0]
    shared_clock_ms = 0
    cars = 3
    sites = [3, 2]
    [convoys.video]
    bitrate_mbps = 2
    fps = 30
    size_spread = 0.1
    capture_ms = 0
    readout_ms = 0
    encode_ms = 4
    built_in = false
    triggered = false
    keyframe_every = 30
    keyframe_on_request = false
    stock_player = true
    keyframe_ratio = 3
    width = 1280
    height = 720
    adaptive = false
    [convoys.direct]
    rate_mbps = 24
    delay_ms = [1.5, 3]
    reorder_share = 0.02
    reorder_ms = [1, 8]
    duplicate_share = 0
    fade_loss = 0.02
    fade_ms = 1
    burst_loss = 0
    burst_s = [1, 4]
    burst_level = [0.2, 1]
    shared = 0.5
    at_receiver = 0
    channel_share = 0.7
    turns = true
    priority = true
    crowding = 0
    [convoys.cellular]
    leg_delay_ms = [1.5, 20]
    hold_ms = 1000
    spike_ms = 120
    spike_share = 0.05
    spike_length_ms = [50, 350]
    loss = 0.001
    duplicate_share = 0.05
    overhead_bytes = 48
    handoff_outage_ms = [20, 50]
    handoff_new_address = false
    silent_outages = false
    drx_inactivity_ms = 0
    drx_on_ms = 10
    drx_short_cycle_ms = 40
    drx_short_cycles = 4
    drx_long_cycle_ms = 320)");
  EXPECT_THAT(judged_run(scenario, 1).verdict, testing::Not(testing::HasSubstr("[ledger.wrong_day]")));
}

TEST(FoundSeed, AThinStreamsAnsweredAttachIsBilledThoughItsRelayAndItsCarLoseTheirCounts) {
  const Scenario scenario = scenario_from(R"(
    seed = 992000498
    duration_s = 49.195
    midnight_at_s = 17
    direct_resend = false
    events = [{at_s = 0, do = "relay_clock_step", site = [2], ms = 86400000},
              {at_s = 0, do = "clock_step", convoy = 2, car = 0, ms = -259200000},
              {at_s = 0, do = "clock_step", convoy = 2, car = 0, ms = 172800000},
              {at_s = 0, do = "clock_step", convoy = 2, car = 2, ms = 172800000},
              {at_s = 0, do = "clock_step", convoy = 2, car = 2, ms = -1893628763000},
              {at_s = 2, do = "full_disk", for_s = 2.303, site = [0]},
              {at_s = 2, do = "cut", for_s = 1.58, site = [3], one_way = false, held = false, from = "cars"},
              {at_s = 2, do = "slow_disk", for_s = 1.621, site = [4], ms = 189},
              {at_s = 3.213, do = "cut", for_s = 1.775, site = [0, 1, 2, 3, 4], one_way = false, held = false, from = "cars"},
              {at_s = 3.566, do = "kill", for_s = 0.163, site = [4], disk = "empty"},
              {at_s = 4.988, do = "kill_car", for_s = 4.227, convoy = 2, car = 0},
              {at_s = 5.242, do = "cut", for_s = 1.913, site = [0], one_way = false, held = false, from = "all"},
              {at_s = 5.242, do = "cut", for_s = 1.899, site = [4], one_way = false, held = false, from = "relays"},
              {at_s = 7.118, do = "kill", for_s = 0.017, site = [0], disk = "old"},
              {at_s = 10.007, do = "clock_step", convoy = 0, car = 1, ms = -34560000000},
              {at_s = 10.007, do = "clock_step", convoy = 0, car = 1, ms = 34646400000},
              {at_s = 12.855, do = "slow_disk", for_s = 2, site = [0, 1, 2, 3, 4], ms = 317},
              {at_s = 14.441, do = "kill", for_s = 0.012, site = [0, 1, 2, 3, 4], disk = "power_loss"},
              {at_s = 16.662, do = "kill_car", for_s = 0.982, convoy = 2, car = 0, ms = 2971, disk = "old"},
              {at_s = 19.469, do = "clock_step", convoy = 1, car = 2, ms = 172800000},
              {at_s = 19.573, do = "slow_disk", for_s = 0.093, site = [2, 3], ms = 97},
              {at_s = 19.763, do = "kill", for_s = 0.08, site = [4], disk = "empty"},
              {at_s = 20.124, do = "clock_step", convoy = 0, car = 0, ms = -34560000000},
              {at_s = 20.647, do = "cut", for_s = 5.356, site = [2, 4], one_way = true, held = true, from = "cars"},
              {at_s = 22.938, do = "clock_step", convoy = 1, car = 2, ms = 30},
              {at_s = 24.892, do = "clock_step", convoy = 2, car = 1, ms = 34560000000},
              {at_s = 25.57, do = "clock_step", convoy = 1, car = 2, ms = -34732800000},
              {at_s = 26.017, do = "relay_clock_step", site = [2], ms = 34473600000},
              {at_s = 27.194, do = "cut", for_s = 1.099, site = [2], one_way = true, held = false, from = "relays"},
              {at_s = 27.194, do = "pause", for_s = 2.608, site = [3]},
              {at_s = 27.194, do = "cut", for_s = 1.004, site = [1], one_way = true, held = false, from = [1]},
              {at_s = 27.194, do = "cut", for_s = 1.161, site = [4], one_way = false, held = false, from = "cars"},
              {at_s = 27.514, do = "clock_step", convoy = 1, car = 0, ms = -86400000},
              {at_s = 28.171, do = "kill", for_s = 0.02, site = [0], disk = "empty"},
              {at_s = 28.784, do = "relay_clock_step", site = [4], ms = 86400000},
              {at_s = 28.784, do = "relay_clock_step", site = [4], ms = -172800000},
              {at_s = 30.273, do = "kill_car", for_s = 1.29, convoy = 1, car = 2, ms = 19282, disk = "old"},
              {at_s = 32.692, do = "relay_clock_step", site = [2], ms = -35510400000},
              {at_s = 36.097, do = "relay_clock_step", site = [1], ms = -60000}]
    [city]
    sites = 5
    domains = 0
    metros = 1
    metro_delay_ms = [5, 40]
    backhaul_delay_ms = 1
    backhaul_loss = 0.02
    cells_per_site = 1
    cell_uplink_mbps = 200
    cell_downlink_mbps = 600
    close_at_s = [0, 0]
    heal_after_s = 0
    day_s = 0.4
    days_from_s = 0
    [[convoys]]
    count = 3
    receivers = 2
    chain = false
    channel = 3
    road_spacing_m = 0
    road_speed_kmh = [0, 0]
    beacons = false
    cellular_alone = false
    cell = 0
    names_cell = true
    handoff_every_s = [0, 0]
    handoff_gap_s = [0.1, 0.8]
    trip_share = 0
    trip_s = [1, 3]
    trips_end_s = 0
    start_s = [0, 0]
    join_s = [0, 0]
    session_s = [0, 0]
    idle_s = [1, 5]
    clock_offset_ms = [0, 0]
    clock_drift_ppm = [0, 0]
    shared_clock_ms = 0
    cars = 3
    sites = [4, 3]
    [convoys.video]
    bitrate_mbps = 0.25
    fps = 30
    size_spread = 0.1
    capture_ms = 9.786
    readout_ms = 0
    encode_ms = 5.906
    built_in = true
    triggered = false
    keyframe_every = 0
    keyframe_on_request = false
    stock_player = false
    keyframe_ratio = 3
    width = 1280
    height = 720
    adaptive = false
    decode_ms = 2.028
    [convoys.direct]
    rate_mbps = 24
    delay_ms = [0.3, 0.9]
    reorder_share = 0.02
    reorder_ms = [1, 8]
    duplicate_share = 0
    fade_loss = 0.02
    fade_ms = 1
    burst_loss = 0
    burst_s = [1, 4]
    burst_level = [0.2, 1]
    shared = 1
    at_receiver = 0
    channel_share = 0.3
    turns = true
    priority = true
    crowding = 0
    [convoys.cellular]
    leg_delay_ms = [1.5, 20]
    hold_ms = 0
    spike_ms = 120
    spike_share = 0.01
    spike_length_ms = [50, 350]
    loss = 0.001
    duplicate_share = 0
    overhead_bytes = 48
    handoff_outage_ms = [20, 50]
    handoff_new_address = true
    silent_outages = false
    drx_inactivity_ms = 0
    drx_on_ms = 10
    drx_short_cycle_ms = 40
    drx_short_cycles = 4
    drx_long_cycle_ms = 320)");
  EXPECT_THAT(judged_run(scenario, 1).verdict, testing::Not(testing::HasSubstr("[ledger.incomplete]")));
}

TEST(FoundSeed, ARestartedCarHasItsDepositBackBeforeItsKeeperLosesItsDiskToo) {
  const Scenario scenario = scenario_from(R"(
    seed = 10000000074
    duration_s = 18.317999999999998
    midnight_at_s = 20
    direct_resend = false
    [city]
    sites = 4
    domains = 0
    metros = 1
    metro_delay_ms = [5, 40]
    backhaul_delay_ms = 1
    backhaul_loss = 0
    cells_per_site = 1
    cell_uplink_mbps = 200
    cell_downlink_mbps = 600
    close_at_s = [0, 0]
    heal_after_s = 0
    day_s = 0.1
    days_from_s = 8.997
    [[convoys]]
    count = 1
    receivers = 1
    chain = false
    channel = 0
    road_spacing_m = 0
    road_speed_kmh = [0, 0]
    beacons = false
    cellular_alone = false
    cell = 0
    names_cell = true
    handoff_every_s = [0, 0]
    handoff_gap_s = [0.1, 0.8]
    trip_share = 0
    trip_s = [1, 3]
    trips_end_s = 0
    start_s = [0, 0]
    join_s = [0, 0]
    session_s = [0, 0]
    idle_s = [1, 5]
    clock_offset_ms = [-500, 500]
    clock_drift_ppm = [-80, 80]
    shared_clock_ms = 0
    cars = 2
    sites = [2]
    [convoys.video]
    bitrate_mbps = 6
    fps = 30
    size_spread = 0.1
    capture_ms = 0
    readout_ms = 0
    encode_ms = 0
    built_in = false
    triggered = false
    keyframe_every = 0
    keyframe_on_request = false
    stock_player = false
    keyframe_ratio = 3
    width = 1280
    height = 720
    adaptive = true
    [convoys.direct]
    rate_mbps = 24
    delay_ms = [1.5, 3]
    reorder_share = 0.02
    reorder_ms = [1, 4]
    duplicate_share = 0.05
    fade_loss = 0.05
    fade_ms = 1
    burst_loss = 0
    burst_s = [1, 4]
    burst_level = [0.2, 1]
    shared = 0.5
    at_receiver = 0
    channel_share = 0.7
    turns = true
    priority = true
    crowding = 0
    [convoys.cellular]
    leg_delay_ms = [1.5, 20]
    hold_ms = 0
    spike_ms = 120
    spike_share = 0.05
    spike_length_ms = [50, 350]
    loss = 0.001
    duplicate_share = 0.05
    overhead_bytes = 48
    handoff_outage_ms = [20, 50]
    handoff_new_address = false
    silent_outages = false
    drx_inactivity_ms = 0
    drx_on_ms = 10
    drx_short_cycle_ms = 40
    drx_short_cycles = 4
    drx_long_cycle_ms = 320
    [[convoys]]
    count = 2
    receivers = 2
    chain = true
    channel = 0
    road_spacing_m = 0
    road_speed_kmh = [0, 0]
    beacons = false
    cellular_alone = false
    cell = 0
    names_cell = true
    handoff_every_s = [0, 0]
    handoff_gap_s = [0.1, 0.8]
    trip_share = 0
    trip_s = [1, 3]
    trips_end_s = 0
    start_s = [0, 3]
    join_s = [0, 0]
    session_s = [0, 0]
    idle_s = [0.05, 1]
    clock_offset_ms = [-3600000, 3600000]
    clock_drift_ppm = [0, 0]
    shared_clock_ms = 0
    cars = 4
    sites = [2, 2]
    [convoys.video]
    bitrate_mbps = 2
    fps = 29.97
    size_spread = 0.1
    capture_ms = 0
    readout_ms = 0
    encode_ms = 4
    built_in = false
    triggered = false
    keyframe_every = 0
    keyframe_on_request = false
    stock_player = false
    keyframe_ratio = 3
    width = 1280
    height = 720
    adaptive = false
    [convoys.direct]
    rate_mbps = 24
    delay_ms = [1.5, 3]
    reorder_share = 0.02
    reorder_ms = [1, 4]
    duplicate_share = 0
    fade_loss = 0.005
    fade_ms = 1
    burst_loss = 0.02
    burst_s = [1, 4]
    burst_level = [0.2, 1]
    shared = 0.5
    at_receiver = 0
    channel_share = 0.7
    turns = true
    priority = true
    crowding = 0
    [convoys.cellular]
    leg_delay_ms = [3, 40]
    hold_ms = 100
    spike_ms = 120
    spike_share = 0.01
    spike_length_ms = [50, 350]
    loss = 0.005
    duplicate_share = 0
    overhead_bytes = 48
    handoff_outage_ms = [0, 0]
    handoff_new_address = true
    silent_outages = false
    drx_inactivity_ms = 0
    drx_on_ms = 10
    drx_short_cycle_ms = 40
    drx_short_cycles = 4
    drx_long_cycle_ms = 320
    [[events]]
    at_s = 0
    do = "cut"
    for_s = 5.997
    site = [0, 1, 3]
    one_way = false
    held = false
    from = "cars"
    [[events]]
    at_s = 0.5
    do = "cut"
    for_s = 0.212
    site = [0, 1, 2, 3]
    one_way = false
    held = false
    from = "cars"
    [[events]]
    at_s = 0.914
    do = "pause"
    for_s = 0.681
    site = [3]
    [[events]]
    at_s = 0.914
    do = "pause"
    for_s = 1.781
    site = [3]
    [[events]]
    at_s = 0.914
    do = "cut"
    for_s = 0.688
    site = [0]
    one_way = false
    held = true
    from = "all"
    [[events]]
    at_s = 1.1
    do = "cut"
    for_s = 0.212
    site = [0, 1, 2, 3]
    one_way = false
    held = false
    from = "cars"
    [[events]]
    at_s = 1.584
    do = "kill"
    for_s = 0.009
    site = [2]
    disk = "empty"
    [[events]]
    at_s = 1.7
    do = "cut"
    for_s = 0.212
    site = [0, 1, 2, 3]
    one_way = false
    held = false
    from = "cars"
    [[events]]
    at_s = 2.3
    do = "cut"
    for_s = 0.212
    site = [0, 1, 2, 3]
    one_way = false
    held = false
    from = "cars"
    [[events]]
    at_s = 2.78
    do = "full_disk"
    for_s = 1.642
    site = [0, 1, 3]
    [[events]]
    at_s = 2.788
    do = "replace"
    for_s = 2.859
    site = [2]
    [[events]]
    at_s = 2.919
    do = "kill"
    for_s = 0.354
    site = [0, 1]
    disk = "kept"
    [[events]]
    at_s = 2.975
    do = "cut"
    for_s = 4.124
    site = [0]
    one_way = false
    held = false
    from = [1, 3]
    [[events]]
    at_s = 3.217
    do = "kill"
    for_s = 0.017
    site = [2]
    disk = "empty"
    [[events]]
    at_s = 4.4
    do = "cut"
    for_s = 1.597
    site = [2]
    one_way = false
    held = false
    from = "relays"
    [[events]]
    at_s = 5.997
    do = "kill"
    for_s = 5.223
    site = [2]
    disk = "kept"
    [[events]]
    at_s = 5.997
    do = "kill_car"
    for_s = 0.05
    convoy = 0
    car = 1
    ms = 1597
    disk = "old"
    [[events]]
    at_s = 6.655
    do = "kill_car"
    for_s = 0.103
    convoy = 0
    car = 0
    ms = 3623
    disk = "old")");
  EXPECT_THAT(judged_run(scenario, 1).verdict, testing::Not(testing::HasSubstr("[ledger.incomplete]")));
}

TEST(FoundSeed, ALastReportThatIsCutShortHasTheLargestLegs) {
  const Scenario scenario = scenario_from(R"(
    seed = 11200001024
    duration_s = 19.128999999999998
    midnight_at_s = 12
    direct_resend = false
    [city]
    sites = 3
    domains = 0
    metros = 1
    metro_delay_ms = [5, 40]
    backhaul_delay_ms = 1
    backhaul_loss = 0.001
    cells_per_site = 1
    cell_uplink_mbps = 200
    cell_downlink_mbps = 600
    close_at_s = [11.572, 11.634]
    heal_after_s = 0
    day_s = 0.2
    days_from_s = 0
    [[convoys]]
    count = 7
    receivers = 1
    chain = false
    channel = 7
    road_spacing_m = 0
    road_speed_kmh = [0, 0]
    beacons = false
    cellular_alone = false
    cell = 0
    names_cell = true
    handoff_every_s = [0, 0]
    handoff_gap_s = [0.1, 0.8]
    trip_share = 0
    trip_s = [1, 3]
    trips_end_s = 0
    start_s = [0, 0]
    join_s = [0, 1]
    session_s = [0.2, 4]
    idle_s = [1, 5]
    clock_offset_ms = [-500, 500]
    clock_drift_ppm = [0, 0]
    shared_clock_ms = 0.1
    cars = 2
    sites = [2, 0]
    [convoys.video]
    bitrate_mbps = 0.5
    fps = 29.97
    size_spread = 0.1
    capture_ms = 0
    readout_ms = 0
    encode_ms = 4
    built_in = false
    triggered = false
    keyframe_every = 30
    keyframe_on_request = false
    stock_player = true
    keyframe_ratio = 3
    width = 1280
    height = 720
    adaptive = true
    [convoys.direct]
    rate_mbps = 24
    delay_ms = [0.3, 0.9]
    reorder_share = 0.02
    reorder_ms = [1, 8]
    duplicate_share = 0
    fade_loss = 0.005
    fade_ms = 1
    burst_loss = 0
    burst_s = [1, 4]
    burst_level = [0.2, 1]
    shared = 0.5
    at_receiver = 0
    channel_share = 0.7
    turns = true
    priority = true
    crowding = 0
    [convoys.cellular]
    leg_delay_ms = [1.5, 20]
    hold_ms = 1000
    spike_ms = 120
    spike_share = 0.01
    spike_length_ms = [50, 350]
    loss = 0.005
    duplicate_share = 0.05
    overhead_bytes = 28
    handoff_outage_ms = [0, 0]
    handoff_new_address = false
    silent_outages = false
    drx_inactivity_ms = 0
    drx_on_ms = 10
    drx_short_cycle_ms = 40
    drx_short_cycles = 4
    drx_long_cycle_ms = 320
    [[events]]
    at_s = 0.561
    do = "lag"
    for_s = 1.914
    site = [2]
    ms = 50
    [[events]]
    at_s = 3.006
    do = "cut"
    for_s = 0.918
    site = [2]
    one_way = true
    held = true
    from = [0, 1]
    [[events]]
    at_s = 3.529
    do = "kill"
    for_s = 0.007
    site = [2]
    disk = "old"
    [[events]]
    at_s = 4.058
    do = "cut"
    for_s = 2.741
    site = [2]
    one_way = false
    held = false
    from = "relays"
    [[events]]
    at_s = 4.356
    do = "clock_step"
    for_s = 2.747
    convoy = 0
    car = 0
    ms = 2
    [[events]]
    at_s = 6.679
    do = "kill_car"
    for_s = 1.881
    convoy = 0
    car = 0
    ms = 3416
    disk = "old"
    [[events]]
    at_s = 6.799
    do = "kill"
    for_s = 2.75
    site = [2]
    disk = "kept")");
  EXPECT_THAT(judged_run(scenario, 1).verdict, testing::Not(testing::HasSubstr("[ledger.incomplete]")));
}

}  // namespace
}  // namespace sidelink::lab::sim

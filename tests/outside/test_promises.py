"""Runs the short form and demands a clean verdict. Then doctors its record, to see each check fail."""

import os
import shutil
import unittest
from dataclasses import replace

from . import budget, failover, frames, judge, repairs, rescues, wire
from .doctoring import Doctored, as_recorded, folder, original
from .plan import CHAINED, ENCODED, FPS, PARKED, SHORT_SESSIONS, Absence, Fault, Trouble
from .record import Datagram, Frame, Output
from .verdict import arrivals, missing, sessions
from .video import VIEW_LOST


class RealRun(unittest.TestCase):
    def test_every_promise_held(self) -> None:
        verdict = judge.judge(as_recorded())
        print(judge.describe(verdict))
        self.assertEqual(list(verdict.violations), [], f"the record is kept in {folder()}")
        if "OUTSIDE_RECORD" not in os.environ:
            shutil.rmtree(folder())


class Frames(Doctored):
    check = frames.check

    def test_stale_by_a_tenth_of_a_millisecond_even_in_a_stall(self) -> None:
        output, frame = self.fresh()
        self.drive.stalls = [(frame.captured, frame.deadline)]
        self.change(output, replace(output, at=frame.deadline + 0.0001))
        self.assert_broken("frames.stale")

    def test_a_stale_reference_even_just_ahead_of_a_fresh_frame(self) -> None:
        self.take(CHAINED)
        output, frame = self.fresh(key=False)
        following = self.outputs[self.outputs.index(output) + 1]
        self.change(output, replace(output, at=frame.deadline + 0.001, finished=frame.deadline + 0.001))
        self.change(following, replace(following, at=frame.deadline + 0.00102))
        self.assert_broken("frames.stale")

    def test_time_in_a_lagging_camera_counts(self) -> None:
        self.take(CHAINED)
        frame = next(frame for frame in self.drive.frames if frame.lag > 0.099)
        self.outputs.append(Output(frame.captured + frame.lag + 0.012, 0, frame.number, frame.digest))
        self.assert_broken("frames.stale")

    def test_altered(self) -> None:
        output, _ = self.fresh()
        self.change(output, replace(output, digest="torn"))
        self.assert_broken("frames.altered")

    def test_a_kill_excuses_only_the_bytes_of_the_picture_that_it_cut(self) -> None:
        output, _ = self.fresh()
        torn = replace(output, digest="torn")
        self.change(output, torn, torn)
        self.drive.absences = [Absence(self.car, True, output.finished, output.finished + 0.15)]
        self.assertEqual(list(self.judged().violations), ["frames.out_of_order_or_twice"])
        self.drive.absences = [Absence(self.car, True, output.finished - 0.14, output.finished + 0.01)]
        self.assert_broken("frames.altered")

    def test_never_captured(self) -> None:
        output, _ = self.fresh()
        self.change(output, replace(output, number=None))
        self.assert_broken("frames.never_captured")

    def test_twice(self) -> None:
        output, _ = self.fresh()
        self.change(output, output, output)
        self.assert_broken("frames.out_of_order_or_twice")

    def test_out_of_order(self) -> None:
        output, _ = self.fresh()
        before = self.outputs.pop(self.outputs.index(output) - 1)
        self.change(output, output, before)
        self.assert_broken("frames.out_of_order_or_twice")

    def test_shown_before_it_was_whole(self) -> None:
        output, frame = self.fresh()
        self.change(output, replace(output, at=frame.captured + 0.006))
        self.assert_broken("frames.not_whole")

    def test_reference_missing(self) -> None:
        self.take(CHAINED)
        del self.outputs[self.outputs.index(self.fresh(key=False)[0]) - 1]
        self.assert_broken("frames.reference_missing")

    def test_an_encoded_frame_whose_references_reference_never_came(self) -> None:
        self.take(CHAINED)
        self.drive.convoy = replace(self.drive.convoy, kind=ENCODED)
        self.assertNotIn("frames.reference_missing", self.judged().violations)
        output = next(one for one in self.outputs if one.number and one.number != VIEW_LOST and all(
            self.drive.frames[one.number - back].reference is not None for back in (0, 1)))
        self.outputs[:] = [output]
        self.drive.frames = [replace(one, count=one.count + 1) if one.number + 2 == output.number else one
                             for one in self.drive.frames]
        self.assert_broken("frames.reference_missing")

    def test_a_frame_that_builds_on_one_from_before_a_blank(self) -> None:
        self.take(CHAINED)
        output, _ = self.fresh(key=False)
        self.change(output, replace(output, number=VIEW_LOST), output)
        self.assert_broken("frames.reference_missing")

    def test_blanked_a_millisecond_late(self) -> None:
        self.take(SHORT_SESSIONS)
        frame, blank = next((before, after) for before, after in zip(self.outputs, self.outputs[1:])
                            if before.number != VIEW_LOST and after.number == VIEW_LOST)
        self.change(blank, replace(blank, at=frame.at + 0.201))
        self.assert_broken("frames.not_blanked")


class Repairs(Doctored):
    check = repairs.check

    def sent(self, kind: int, left: float | None = None) -> tuple[Datagram, Frame]:
        """The first datagram of that kind, or a copy of it that leaves with `left` seconds to go."""
        sent = next(sent for sent in self.drive.up + self.drive.down if sent.message.kind == kind)
        frame = self.drive.on_air[sent.message.stream, sent.message.packets[0][0]]
        return sent if left is None else replace(sent, at=frame.deadline - left), frame

    def test_sent_twice_by_two_relays(self) -> None:
        repair, _ = self.sent(wire.REPAIR)
        self.drive.down = self.drive.down + [replace(repair, site=(repair.site + 1) % 6)]
        self.assert_broken("once.sent_twice")

    def test_granted_twice(self) -> None:
        self.drive.up = self.drive.up + [self.sent(wire.UPLOAD)[0]]
        self.assert_broken("once.granted_twice")

    def test_unasked(self) -> None:
        self.drive.aired = [sent for sent in self.drive.aired if sent.car != self.car]
        self.assert_broken("once.unasked")

    def test_a_request_for_the_rest_covers_no_earlier_packet(self) -> None:
        repair, frame = self.sent(wire.REPAIR)
        name, index = repair.message.packets[0]
        video = [sent for sent in self.drive.aired if sent.message.kind == wire.VIDEO]
        self.drive.up, self.drive.down = [], [repair]
        for first, broken in ((index, []), (index + 1, ["once.unasked"])):
            request = wire.Message(wire.DIRECT_FEEDBACK, repair.message.stream, rests=[(name, first)])
            self.drive.aired = [*video, Datagram(frame.captured, repair.car, -1, 60, request)]
            self.assertEqual(list(self.judged().violations), broken)

    def test_unknown_packet(self) -> None:
        repair, _ = self.sent(wire.REPAIR)
        self.drive.down = [replace(repair, message=replace(repair.message, packets=[(10**9, 0)]))]
        self.assert_broken("once.unknown_packet")

    def test_one_packet_over_half_of_a_seconds(self) -> None:
        grant, _ = self.sent(wire.UPLOAD)
        packets = [sent for sent in self.drive.aired if sent.message.kind == wire.VIDEO][:10]
        self.drive.aired = [replace(sent, at=grant.at - 0.5) for sent in packets]
        self.drive.up = [grant] * 5
        self.assertNotIn("once.over_half_of_packets", self.judged().violations)
        self.drive.up = [grant] * 6
        self.assert_broken("once.over_half_of_packets")

    def test_a_cell_that_is_hopeless_and_still_used(self) -> None:
        slow = Trouble("slow", self.drive.convoy.cars[0], 0, self.record.plan.cameras_stop, 0.060)
        self.drive.convoy = replace(self.drive.convoy, cell=[slow])
        self.assert_broken("late_sent.hopeless")

    def test_late_on_each_leg(self) -> None:
        self.drive.stalls, self.drive.relay_stalls = [], {site: [] for site in self.record.plan.sites}
        self.drive.up = self.drive.up + [self.sent(wire.UPLOAD, 0.0029)[0]]
        self.drive.down = [self.sent(wire.REPAIR, 0.0014)[0]]
        self.assert_broken("late_sent.uplink", "late_sent.downlink")

    def test_a_stall_excuses_one_batch_and_no_more(self) -> None:
        late, frame = self.sent(wire.REPAIR, -0.010)
        self.drive.relay_stalls = {late.site: [(frame.captured, late.at - 0.001)]}
        self.drive.up, self.drive.down = [], [late] * 65
        self.assertEqual(len(self.judged().excused), 64)
        self.assert_broken("late_sent.more_than_a_batch")

    def test_a_stall_excuses_nothing_if_it_began_too_late_or_ended_too_soon(self) -> None:
        late, frame = self.sent(wire.REPAIR, -0.010)
        self.drive.relay_stalls = {late.site: [(frame.deadline, late.at), (frame.captured, late.at - 0.003)]}
        self.drive.up, self.drive.down = [], [late]
        self.assert_broken("late_sent.downlink")


class Budget(Doctored):
    check = budget.check

    def bill_only(self, *spends: tuple[float, float]) -> None:
        model = self.drive.up[0]
        self.drive.up, self.drive.down = [replace(model, at=at, size=int(size)) for at, size in spends], []

    def test_a_window_that_only_sliding_finds(self) -> None:
        self.bill_only((20.5, 210_000), (30.49, 210_000))
        self.assertEqual(list(self.judged().violations), ["budget.window"])

    def test_only_a_source_that_falls_by_itself_excuses_a_window(self) -> None:
        self.drive.frames = [replace(frame, size=1200) if 22 < frame.captured < 32 else frame
                             for frame in self.drive.frames]
        self.bill_only((22.1, 60_000))
        self.assertEqual(list(self.judged().violations), [])
        self.drive.convoy = replace(self.drive.convoy, kind=ENCODED)
        self.assertEqual(list(self.judged().violations), ["budget.window"])

    def test_video_that_was_not_sent_pays_for_nothing(self) -> None:
        self.bill_only((5, 100_000))
        self.assertEqual(list(self.judged().violations), [])
        self.drive.frames = [replace(one, count=0) if one.captured < 3 else one for one in self.drive.frames]
        self.assert_broken("budget.from_start")

    def test_borrowing_at_the_start(self) -> None:
        first = next(frame for frame in self.drive.frames if frame.count)
        self.bill_only((first.captured + 0.001, first.size * 0.081))
        self.assertEqual(list(self.judged().violations), ["budget.from_start"])

    def test_spending_after_the_last_frame(self) -> None:
        stream = sessions(self.drive)[0]
        self.bill_only((stream[-1].captured + 11, sum(one.size for one in stream if one.count) * 0.0801))
        self.assertEqual(list(self.judged().violations), ["budget.whole_life"])

    def test_a_datagram_counts_in_every_window_in_which_it_may_have_left(self) -> None:
        self.bill_only((20.5, 210_000), (30.501, 210_000))
        self.assertEqual(list(self.judged().violations), [])
        self.drive.up[1] = replace(self.drive.up[1], doubt=0.002)
        self.assertEqual(list(self.judged().violations), ["budget.window"])

    def test_below_the_floor_a_repair_and_no_flag(self) -> None:
        self.take(SHORT_SESSIONS)
        at = self.drive.convoy.halved[0][1] - 0.1
        stream = next(name for (name, _), frame in self.drive.on_air.items() if frame.captured > at - 1)
        self.drive.up = [Datagram(at, self.drive.convoy.cars[0], 0, 60, wire.Message(wire.RELEASE, stream))]
        self.drive.flags = [(at, False)]
        self.assert_broken("budget.repair_below_floor", "budget.below_floor_not_flagged")

    def test_no_stream_named(self) -> None:
        self.drive.up = [replace(self.drive.up[0], message=wire.Message(wire.CALL, 0))]
        self.assert_broken("budget.no_stream_named")


class Failover(Doctored):
    check = failover.check

    def test_a_whole_frame_not_shown(self) -> None:
        self.change(self.fresh()[0])
        self.assert_broken("failover.direct_video_interrupted")

    def test_a_whole_frame_not_shown_because_the_next_overtook_it(self) -> None:
        output, frame = self.fresh()
        following = self.outputs.pop(self.outputs.index(output) + 1)
        self.change(output, replace(following, at=frame.captured))
        self.assert_broken("failover.direct_video_interrupted")

    def test_a_frame_not_aired(self) -> None:
        _, frame = self.fresh()
        self.drive.frames = [replace(one, count=0) if one is frame else one for one in self.drive.frames]
        self.assert_broken("failover.frame_not_aired")

    def test_a_gap_excuses_a_frame_only_if_it_could_hide_a_key_frame(self) -> None:
        self.take(CHAINED)
        frames = self.drive.frames
        first = self.fresh(key=False)[1].number
        for count, left_out, excused in ((3, 2, False), (3, 3, True), (16, 15, False), (16, 16, True)):
            self.drive.frames = [replace(one, reference=one.number - 1, count=1, lag=0, captured=n / FPS)
                                 for n, one in enumerate(frames)]
            self.drive.frames[first].reference = None
            frame = self.drive.frames[first + count]
            frame.captured += left_out / FPS
            self.assertEqual(failover.must_be_sent(self.drive, frame), not excused, (count, left_out))

    def test_a_stream_that_starts_late(self) -> None:
        self.outputs[:] = [output for output in self.outputs if output.at > 12]
        self.assert_broken("failover.stream_did_not_start")

    def test_a_stream_that_is_never_aired_as_nobody_can_join(self) -> None:
        self.outputs.clear()
        self.drive.frames = [replace(frame, count=0) for frame in self.drive.frames]
        self.assert_broken("failover.stream_did_not_start")

    def test_any_leg_missing_for_two_seconds(self) -> None:
        for kind in (wire.PROBE_UP, wire.PROBE_DOWN, wire.ANSWER_UP, wire.ANSWER_DOWN):
            self.take(PARKED)
            self.only_faults(Fault("kill", self.drive.convoy.site(self.car, 0), 3, 7))
            self.drive.up, self.drive.delivered = (
                [seen for seen in side if seen.message.kind != kind or not 3 < seen.at < 5.001]
                for side in (self.drive.up, self.drive.delivered))
            self.assert_broken("failover.no_repair_path")

    def test_a_receiver_that_has_shown_nothing_needs_a_path_too(self) -> None:
        self.only_faults(Fault("kill", self.drive.convoy.site(self.car, 0), 3, 7))
        self.outputs.clear()
        self.drive.delivered = []
        self.assert_broken("failover.no_repair_path")

    def test_a_relay_that_answers_too_slowly_is_no_path(self) -> None:
        self.only_faults(*(Fault("lag", site, 3, 7) for site in self.record.plan.sites))
        self.assert_broken("failover.no_repair_path")


class Rescues(Doctored):
    check = rescues.check

    def undo_rescues(self, start: float, stop: float) -> None:
        """For one receiver, while the others' go on."""
        heard = arrivals(self.drive, self.drive.heard)
        self.drive.outputs = original().drives[PARKED].outputs | {self.car: [
            output for output in self.outputs if output.number is None or not start < output.at < stop
            or not missing(self.drive.frames[output.number], heard[self.car, output.number], output.at)]}

    def test_one_receiver_is_not_rescued_after_a_fault(self) -> None:
        self.only_faults(Fault("kill", self.drive.convoy.site(self.car, 0), 3, 23))
        self.undo_rescues(3, 23)
        self.assertIn(f"of car {self.car}'s", self.judged().violations["failover.no_rescues"][0])

    def test_rescues_stop_with_no_fault_and_budget_to_spare(self) -> None:
        self.only_faults()
        self.undo_rescues(30, 50)
        self.drive.down = []
        self.assert_broken("failover.rescues_stopped")

    def test_nothing_rescued(self) -> None:
        self.undo_rescues(0, self.record.plan.end)
        self.drive.outputs = {self.car: self.drive.outputs[self.car]}
        self.assertIn("during any fault", self.judged().violations["failover.no_rescues"][-1])


class WholeRun(unittest.TestCase):
    def test_a_crash_and_a_run_with_no_evidence_fail(self) -> None:
        verdict = judge.judge(replace(as_recorded(), drives=[], sites=[], exits=[("relay 0", -11)]))
        self.assertLessEqual({"process.bad_exit", "run.nothing_to_judge"}, set(verdict.violations))

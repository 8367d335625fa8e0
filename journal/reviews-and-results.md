# Replaced decisions, reviews and results

## Decisions that were replaced

- [Staying attached: heartbeats, probes, the search for a relay, and credit](staying-attached.md), replaced by [one relay for each stream](repair-path.md)
- [A try at a relay is cheap](cheap-tries.md), replaced by [rounds](rounds.md), and then by [the simple sender](simple-sender.md)
- [Downlinks that no car saw](ledger-completeness.md), replaced by [the outbox](usage-outbox.md)
- [Tallies: telling late bytes from repeats for ever](ledger-tallies.md), replaced by [keeping every leg](ledger-every-leg.md)
- [Seals: dropping only the legs that are finished](ledger-seals.md), replaced by [keeping every leg](ledger-every-leg.md)
- [Real frames of one packet](one-packet-frames.md), replaced by [a window](tiles.md), and then by [graded frames](graded-pictures.md)
- [What a screen gets of a narrow frame](narrow-outputs.md), replaced by [graded frames](graded-pictures.md)
- [Revocation and rotation: one signed chain of small records](revocation.md), replaced by [records that stand alone](revocations-stand-alone.md)

## Reviews and checks

- [An independent reading: what the code assumes, and which tests were loosened](independent-reading.md)
- [A second reading: everything after b64ca6a](second-reading.md)
- [An independent audit: the set-asides, the changed tests, closing and attaching](independent-audit.md)
- [The check from outside, for 0.3.0](outside-check-0.3.0.md)
- [An independent design review](design-review.md)
- [The review of 0.3.0](review-0.3.0.md)
- [The design review of 0.4.0](design-review-0.4.0.md)
- [The check from outside, for 0.4.0](outside-check-0.4.0.md)
- [The review of 0.4.0's rules and tests](review-0.4.0.md)
- [The review of the tests that changed since 0.4.0](review-of-replaced-tests.md)
- [The second review of the tests that changed since 0.4.0](review-of-replaced-tests-2.md)
- [The third review of the tests that changed since 0.4.0](review-of-replaced-tests-3.md)
- [The fourth review of the tests that changed since 0.4.0](review-of-replaced-tests-4.md)
- [The fifth review of the tests that changed since 0.4.0](review-of-replaced-tests-5.md)
- [The review of what changed since 0.5.0](review-0.6.0.md)
- [The review of the tests that the metros' redesigns changed](review-metros.md)
- [The review of the retired keys and of the bills' fixes](review-delivery.md)
- [The review of what changed before the release of 0.6.0](review-release.md)
- [A run without handoffs](a-run-without-handoffs.md)

## Results and studies

- [The milliseconds that are left](milliseconds-left.md)
- [Missed frames with real video](real-video.md)
- [What would break at ten times the city](ten-times-the-city.md)
- [The city on separate machines](separate-machines.md)
- [The upgrade to 0.2.0, and a pilot's first day](upgrade.md)
- [0.3.0 against 0.2.0 and the baseline](results-0.3.0.md)
- [The results of 0.2.0, against its targets and against 6ff8630](results-0.2.0.md)
- [The baseline](baseline.md)
- [The upgrade from 0.2.0](upgrade-0.3.0.md)
- [0.4.0 against its targets, 0.3.0 and the baseline](results-0.4.0.md)
- [The last fault search of 0.4.0](search-0.4.0.md)
- [The checks of 0.5.0](checks-0.5.0.md)
- [What the fixes of 0.5.0 cost](costs-0.5.0.md)
- [The fault search after 0.4.0](search-after-0.4.0.md)
- [Bugs left in security](bugs-left-in-security.md)
- [What the fixes since 0.5.0 cost](costs-0.6.0.md)
- [What the fixes since 0.6.0 cost](costs-0.7.0.md)
- [Review of the tests and rules that changed after 0.6.0](review-0.7.0.md)
- [The check from outside, for 0.6.0](outside-check-0.6.0.md)
- [The check from outside, after the metros' redesigns](outside-check-metros.md)
- [The check from outside, for the release of 0.6.0](outside-check-release.md)

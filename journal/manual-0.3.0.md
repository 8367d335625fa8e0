# Unsqueezing the manual and the comments

**Decision.** The manual is shortened by leaving things out, never by squeezing, and is tried on a reader who does not know the code.

**Status.** It stands.

## The problem

The manual of 0.2.0 was cut to a word count. Its authors could still read it, because they knew the code. To learn what a newcomer gets from it, a
model that had not seen the code read a random sample, wrote down what it took each piece to mean, and then checked itself against the code.

The sample was drawn at 09615da, with Python's `random.Random(2506)`. It had 20 of the 493 paragraphs, list items and table rows in docs/ that have 18
words or more, and 20 of the 4,722 comments in src/. A comment came with its file's name and the one line that it stands on. The reader had seen a short
description of the product. It marked its own answers, so the score is model-labelled and may be kind.

## The score

| | right | partly right | wrong |
| --- | ---: | ---: | ---: |
| passages | 15 | 2 | 3 |
| comments | 15 | 3 | 2 |

| the text | what the reader took it to mean | what it means |
| --- | --- | --- |
| wrong: "counting the clauses broken and the cases set aside" | seeds that were skipped as invalid | cases that a promise does not cover |
| wrong: a row of figures in requirements.md, and one in benchmarks.md | other columns than they were | The sample left out the tables' headings, so this was the method's fault. |
| partly: "The sender's other messages to a receiver are notices" | messages through the relay | messages on either link |
| partly: "from which a member takes its own renewal and a relay those of cars" | the right thing, but as a key of the city file | a key of a car's or a relay's config |
| wrong: "so that one that is lost on its way down can be paid for again" | the receiver pays to have something resent to it | the sender pays to have a receiver's probe passed on again |
| wrong: "those that add something" | entries that are not zero | late entries that add to what was billed |
| partly: "It must still hold every entry" | the disks are inspected | the relays are brought back, and the ledger is asked again |
| partly: "all before it have been seen" | some sequence number | the number of a relay's datagram |
| partly: "A sender may not yet know that a receiver has gone" | later frames still count for that receiver | that receiver still counts as being in trouble |

The score flatters the manual. Most of the sampled passages fell in pages that had just been rewritten, and none fell in promises.md, records.md or lab.md.
Those were the hardest to read afterwards, and several clauses of the promises could not be restated without opening the checker.

## The kinds that misled

1. **A private word that is used before it is defined,** such as set aside, seat, try, blind, upkeep, place and writer.
2. **A sentence without its actor or its subject.** "Can be paid for" hid who pays, and "one", "those" and "it" pointed at nothing in the comment.
3. **A fragment that continues a name,** such as "of airtime, for a burst" beside a constant. It reads well only to someone who knows the formula.
4. **A rule or an exception without its reason,** often several joined by semicolons. The reader could repeat it, but could not tell when it applies.

## What was done

- promises.md, records.md, lab.md and requirements.md were written anew. Each clause of a promise is now a sentence in a table, and the exceptions follow
  with their reasons. The same kinds were mended passage by passage in the other pages, except benchmarks.md and operations.md.
- architecture.md has a glossary of the words that the manual and the code share. A comment may use those words without defining them.
- The list of every record's fields left records.md, since the headers in src/lab/record are that list.
- The byte layouts left protocol.md for src/wire/README.md. The headers already say what each field means. They do not give the order of the bytes, and
  spreading that over a dozen headers would leave the author of a meter no one place to read it.
- About 125 comments of kinds 2 and 3 became whole sentences, with no change to the code. Every comment in the .cpp files of src/car, src/relay and
  src/ledger was read. In other folders, only those that begin with a pronoun or a preposition were.
- The table in requirements.md was measured again. No figure moved by more than 0.2 points, except scattered loss with repairs, which fell from 22.7% to 21.8%.

Links and anchors were checked by a script. So were the config and scenario keys, and the names in code type, against the source. The listing of
scenario keys runs as a scenario.

## What is left

- Headers were hardly touched, and they hold over half of the comments. At the sample's rate, about a quarter of those will still be misread in part.
- A short comment that gives only a unit, such as "metres", was kept.
- Some comments in the ledger's recovery and the relay's accounts are whole sentences, and still need the surrounding design to be understood. They were not
  rewritten, because a wrong paraphrase is worse than a dense truth.
- The new text has not been tried on a second fresh reader.

## A first hour, in 0.6.0

By 0.6.0 the manual had 36,000 words, because each mended bug had left its exact rule on a user's page. Nothing told a newcomer which parts to read.

The long pages now open with what to do, and say where a first reading may stop. The README gives an operator a path of about 6,000 words, and an integrator one of about 4,900.
A rule stayed in the manual if a user can act on it or will see its effect. The other rules moved to docs/development, most of them word for word. Deleting those would have
made the whole shorter, but they are true, and are what explains a surprise.

| words | before | after |
| --- | ---: | ---: |
| integration.md | 4,600 | 3,400 |
| ledger.md | 4,000 | 2,700 |
| video.md | 3,400 | 2,300 |
| configuration.md | 2,300 | 2,200 |
| operations.md | 2,300 | 2,300 |
| channel.md | 1,200 | 900 |

Configuration and operations are mostly tables for look-up, so they were put in order and hardly cut. Running the commands showed that the daily backup failed on its second
day as it was written, since `ledger backup` overwrites no file. The new text has not been tried on a fresh reader.

# Keeping mutations out of the rules

## Problem

Each of 162 mutations was an `IS_MUTATED("name")` term in the condition that it broke. A reader had
to cancel it mentally, with the right polarity, and some functions had a branch or a variable that
existed only for a mutation.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| One patch and one build per mutation | 162 incremental builds and links, and a mutation in a header recompiles most of the simulator |
| Line numbers or unified diffs | Break on any nearby edit, and on reformatting |
| A comment in the source that marks the term | Survives edits best, but the rules still carry test hooks |
| A list of token sequences, each turned into a run-time branch in a copy | Chosen: one program, and an entry breaks only when its own code changes |

## The time of the check

Running all scenarios in file order for each mutation took 18 minutes on 5 jobs, including
10,000 seeds for each of five mutations that nothing caught. The 40 slowest of 340 scenarios take three quarters
of the time and were the first to fail for under a tenth of the mutations, so they now run last. With
every mutation caught, 182 take 12 core-minutes (one run each, on a busy machine).

Two of the five had survived since replay began to follow the order of the ids: their scenarios
depended on the order of the votes, and passed with or without the rule. A change of order or timing
can make a scenario ineffective without failing it, and only this check shows that.

## Details that mattered

- An entry that silently stops matching would remove a check, so zero or two matches fail the build.
- Snippets may nest or coincide: two mutations change the replay threshold in opposite directions.
- All headers are copied, not only mutated ones. Neither Ninja nor ccache's direct mode notices a new
  file that shadows a header later in the include path.
- A copy is written only if it changed, keeps its line numbers, and names its original by a relative
  path. Rebuilds stay incremental, and checkouts share a compiler cache.
- Replacing `x && !mutated` by `mutated ? false : x` no longer evaluates `x`, so `x` must have no
  side effect that the mutated run needs.

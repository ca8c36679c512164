# Documents contradicted each other

A model-labelled review listed sixteen contradictions, and a model-labelled tester found the true side of each.

**Cause.** Summaries stated a rule without the exceptions of its reference page, such as "no promise uses a clock" beside the promises about deadlines.

**Fix.** Three went away with fixes of the code: `RESENT`, elections under an overloaded link, and writable keys of the old gateways. The other summaries now name the exception or link to it.

**Cost.** None; no behavior changed.

**Test.** None besides `scripts/check_links.py`.

# The return of a popped item undoes a removal (open)

Found by a model-labelled tester: `returned_item_undoes_removal.py`.

**How it shows.** With `--at-least-once`, a client leaves during the commit of its blocking pop, which replies `TRYAGAIN`. A concurrent `ZREM` or `DEL` replies 0, and the item exists afterwards. A key that the pop emptied has no time to live.

**Cause.** [The return](blocking-pop-loses-item.md) is a second, unconditional write. Release 0.4.0 lost the item instead.

**Direction.** The pop can read the deadline, and the return restore it. The removal has no effect that the return could see, unless the item stays in the record until the reply is sent. Neither was tried.

package tandemkv;

/** The shard's leader answers a causal request alone. */
public enum Consistency { STRONG, CAUSAL }

tandemkv_add_test(shard DEPENDS tandemkv_shard)

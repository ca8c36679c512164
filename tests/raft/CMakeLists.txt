tandemkv_add_test(raft DEPENDS tandemkv_raft)

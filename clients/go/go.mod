module tandemkv.example/tandemkv.git/clients/go

go 1.19

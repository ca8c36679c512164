"""In Go, a request that was copied from a template applies the operations of another copy.

Promise: a request runs its own operations. clients/go/request.go says that the methods of Request
copy their arguments and that its zero value is usable. It has no Clone, does not forbid a copy by
value, and `go vet` is silent.

Trigger: a template with the login guard and a price check is copied with `request := *template`,
once per purchase, and both copies are built before the first is submitted. The control copies it
with AddOperations.

Cause: the copies share the array behind Request.operations, and appendOperation
(clients/go/request.go) appends into its spare capacity. The second purchase overwrites the first.
If their sizes differ, the batch can be malformed, and the process panics in submitAndUnlock. A
panic at the first change of a copy, as strings.Builder has, counts as right behavior.
"""

import subprocess

from clients_support import IS_CONTROL, read_record, start_small_cluster
from language_support import build_source
from report_support import FaultCluster, report_result

GO_SOURCE = """
package main

import (
    "context"
    "fmt"
    "os"

    tandemkv "tandemkv.example/tandemkv.git/clients/go"
)

func main() {
    ctx := context.Background()
    client, err := tandemkv.Open(ctx, os.Args[1], tandemkv.Options{})
    if err != nil {
        panic(err)
    }
    defer client.Close()
    session := client.OpenSession()
    token := []byte("token-1")
    login := tandemkv.NewRequest().SetField("{player:1}:fence", "token", token).
        SetInteger("player:1", "coins", 100)
    if _, err := session.Execute(ctx, login); err != nil {
        panic(err)
    }
    fmt.Println("logged in")
    template := tandemkv.NewRequest().RequireEqual("{player:1}:fence", "token", token).
        RequireAtLeast("player:1", "coins", 30).IncrementField("player:1", "coins", -30)
    var purchases []*tandemkv.Request
    for _, item := range []string{"item:axe", "item:bow"} {
        request := *template
        if os.Args[2] == "control" {
            request = *tandemkv.NewRequest().AddOperations(template)
        }
        purchases = append(purchases, request.SetInteger("player:1", item, 1))
    }
    fmt.Println("built")
    for _, purchase := range purchases {
        _, err := session.Execute(ctx, purchase)
        fmt.Println("error:", err)
    }
}
"""

with FaultCluster(node_count=1, shard_count=1) as cluster:
    command = build_source(cluster, "go", "main.go", GO_SOURCE)
    start_small_cluster(cluster)
    result = subprocess.run(
        [*command, cluster.config, "control" if IS_CONTROL else "trigger"],
        capture_output=True,
        text=True,
        timeout=30,
    )
    print(result.stdout + result.stderr, end="")
    assert "logged in" in result.stdout
    record = read_record(cluster, "player:1")
    expected_record = (
        {b"coins": b"40", b"item:axe": b"1", b"item:bow": b"1"}
        if "built" in result.stdout
        else {b"coins": b"100"}
    )
    report_result(record == expected_record, f"record={record}")

"""Records of every type."""

import random

from tandemkv import Range, Request


def export_cluster(cluster, *options):
    return sorted(cluster.run_client_command("export", *options).splitlines())


def write_all_types(session, seed):
    generator = random.Random(seed)
    for _ in range(400):
        key = generator.choice(["player:", "{guild}:", "zero\0:"]) + str(generator.randrange(12))
        request, values = Request(), [generator.randbytes(6) for _ in range(40)]
        match generator.randrange(9):
            case 0:
                request.set_field(key, "save", generator.randbytes(generator.choice([0, 300_000])))
            case 1:
                request.increment_field(key, "experience", 5).delete_field(key, "save")
            case 2:  # A smaller capacity deletes a range of slots.
                capacity = generator.choice([2, 30, 100])
                for value in values:
                    request.append_element(key, "chat", value, capacity)
            case 3:
                for value in values:
                    request.add_member(key, "friends", value)
                    request.set_score(key, "ranks", value, value[0])
            case 4:
                request.push_front(key, "mail", values[0]).push_back(key, "mail", values[1])
            case 5:
                request.pop_range(key, "ranks", Range())
            case 6:
                request.set_field(key, "name", values[0]).set_expiry(key, 3600)
            case 7:  # Its large result is an internal record.
                request.set_field(key, "name", values[0]).get_record(key)
            case 8:
                request.delete_record(key)
        session.execute_request(request)
    save = generator.randbytes(8 * 2**20 if seed == 2 else 10)
    session.execute_request(Request().set_field("large", "save", save))
    session.execute_request(Request().set_field("round", "seed", str(seed)))

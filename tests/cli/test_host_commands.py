import json

from process_support import run_binary


def test_hosts_and_locate_print_the_directory(db, shared_cluster):
    def run_command(*arguments):
        result = run_binary(*arguments, "--addresses", shared_cluster.addresses)
        return result.returncode, result.stdout

    assert run_command("hosts", "cli") == (1, "")
    assert run_command("locate", "cli", "17") == (1, "the actor has no live host\n")
    assert run_command("locate", "cli", "")[0] == 2
    with db.open_actor_host(b"cli", b"engine\n7", value=b"10.0.0.7:9000", ttl=60) as host:
        host.run(b"17", lambda tx: None)
        expected = {"name": "engine\\x0a7", "value": "10.0.0.7:9000", "lease_id": host.lease.id}
        assert json.loads(run_command("locate", "cli", "17", "--json")[1]) == expected
        listed = json.loads(run_command("hosts", "cli", "--json")[1])
        assert listed == expected | {"group_count": 16384, "is_draining": False}
        row = run_command("hosts", "cli")[1].splitlines()[1]
        assert row.split() == ["engine\\x0a7", "10.0.0.7:9000", str(host.lease.id), "16384", "false"]

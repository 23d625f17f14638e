"""A node spells the addresses in `--tables` unlike every other process of its cluster."""

import tillerkv
from cluster_harness import TIMEOUT, set_option
from local_cluster import wait_until


def test_node_rejoins_after_loss_of_its_only_seed(cluster):
    seed = cluster.tables[0]
    seed_address = seed.address.replace("127.0.0.1", "localhost")
    node = cluster.create_server(cluster.nodes[0], "added-node")
    set_option(node, "--tables", seed_address)
    cluster.servers.append(node)
    node.start_if_stopped()
    message = f"recording the table address {seed_address}"
    wait_until(lambda: any(message in text for text in cluster.read_logs().values()), "the record of the address")
    key = cluster.write_row()

    node.stop_process()
    seed.stop_process()
    node.start_if_stopped()

    with tillerkv.connect(node.address) as database, database.snapshot(timeout=TIMEOUT) as snapshot:
        assert snapshot.get(key) is not None

from local_cluster import wait_until
from monitoring_support import wait_for_readiness
from process_support import BINARY


def test_server_is_not_ready_once_its_certificate_has_expired(start_cluster, tmp_path):
    node = start_cluster("--tls", "--metrics", "--nodes", 2, "--tables", 1).nodes[0]
    node.stop_process()
    variables = [f"LD_PRELOAD={BINARY.parent}/libfault_shim.so", f"TILLERKV_FAULT_DIRECTORY={tmp_path}"]
    node.argv = ["env", *variables, *node.argv]
    node.start_if_stopped()
    wait_for_readiness(node, 200)
    (tmp_path / "clock-offset").symlink_to(str(15 * 365 * 86400))
    wait_until(lambda: "expired" in wait_for_readiness(node, 503), "the report of the expiry")

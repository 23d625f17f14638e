tillerkv_add_test(node tillerkv_node)

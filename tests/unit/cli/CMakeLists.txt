tillerkv_add_test(cli tillerkv_cli)

# The upgrade left the old client installed

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** `pip install` kept the wheel of the previous release and exited with 0. The Debian package lacked the alert rules
  and the changelog.
- **Cause:** Both releases had version 0.1.0.
- **Fix:** The version is 0.2.0, and the package has both files.
- **Test:** `test_all_packages_have_the_newest_version_of_the_changelog` and
  `test_debian_package_has_alert_rules_and_upgrade_steps`.
- **Cost:** A CMake project must ask for version 0.2.

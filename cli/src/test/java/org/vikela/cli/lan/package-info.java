/** Tests and benchmarks of real node processes behind slow and failing links, on loopback only. */
package org.vikela.cli.lan;

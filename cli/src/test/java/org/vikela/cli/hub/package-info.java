/** A benchmark of hub processes under the load of thousands of devices. */
package org.vikela.cli.hub;

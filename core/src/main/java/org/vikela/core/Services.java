package org.vikela.core;

import org.vikela.core.advice.Advisor;
import org.vikela.core.app.Drafts;
import org.vikela.core.app.FormArchive;
import org.vikela.core.app.PinStore;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.fleet.Fleet;
import org.vikela.core.identity.LaptopBackups;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.Messages;
import org.vikela.core.routing.Trips;
import org.vikela.core.uplink.Uplinks;

/** Everything that an app can do with a device. Valid only inside {@link Device#call}. */
public record Services(
    Messages messages,
    FileLibrary files,
    Fleet fleet,
    Trips trips,
    Advisor advisor,
    Uplinks uplinks,
    Membership membership,
    LaptopBackups laptopBackups,
    Drafts drafts,
    FormArchive forms,
    PinStore pins,
    DeviceStatus status) {}

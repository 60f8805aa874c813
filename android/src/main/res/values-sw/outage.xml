<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="outage_title">Kukatizwa</string>
  <string name="outage_warning">Vikela ilisimamishwa kwa zaidi ya saa moja, na haikupitisha jumbe wakati huo. Gusa ili kuzuia hili.</string>
  <string name="outage_reason">Baadhi ya simu husimamisha Vikela ili kuokoa betri, hata kama Android inairuhusu kufanya kazi. Hakuna ujumbe unaotoka wala kufika hadi ianze tena.</string>
  <string name="outage_duration">Vikela haikufanya kazi kwa takriban %1$s.</string>
  <string name="outage_locked">Vikela haikufanya kazi kwa takriban %1$s baada ya simu kuwashwa. Haiwezi kuanza hadi skrini ifunguliwe, kwa hiyo ifungue kila simu inapowashwa upya. Ikiwa simu hii haina mwangalizi, muulize mratibu wako kama kufuli ya skrini iondolewe. Ikiwa uliifungua, fuata hatua zilizo hapa chini.</string>
  <string name="outage_steps">Katika mipangilio ya simu, ruhusu Vikela kujiwasha na kutumia betri chinichini. Iondoe kwenye kisafishaji au kiokoa betri chochote, na usichague “Lazimisha kuzima”.</string>
  <string name="outage_steps_transsion">Katika Phone Master, ruhusu Vikela chini ya “Auto-start management”. Katika Battery Lab au Power Marathon, zima “Power saving management for apps”, “Screen off sleep” na “Power Boost”. Majina hutofautiana kulingana na aina ya simu.</string>
  <string name="outage_steps_samsung">Katika Mipangilio, fungua Betri, kisha “Background usage limits”. Zima “Put unused apps to sleep”, na uondoe Vikela kwenye programu zinazolala. Iongeze kwenye “Never sleeping apps” ikiwa inaonyeshwa. Majina hutofautiana kulingana na aina ya simu.</string>
  <string name="outage_done">Tayari: nionye ikitokea tena</string>
  <string name="outage_unlock">Fungua skrini ya simu hii. Tangu iwashwe, hakuna ujumbe unaoweza kutoka wala kufika.</string>
</resources>

<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="offline_wifi_title">Wi-Fi ya kliniki</string>
  <string name="offline_wifi_reason">Android huacha kujiunga na Wi-Fi isiyo na intaneti. Ipe Vikela jina na nenosiri la Wi-Fi ya kila kliniki, ili ujumbe wako ufike kwenye kompyuta yake kila unapotembelea.</string>
  <string name="offline_wifi_warning">Huenda simu hii isijiunge tena yenyewe na Wi-Fi ya kliniki.</string>
  <string name="offline_wifi_ssid">Jina kamili la Wi-Fi</string>
  <string name="offline_wifi_passphrase">Nenosiri, kama lipo</string>
  <string name="offline_wifi_save">Hifadhi</string>
  <string name="offline_wifi_invalid">Andika jina lisilozidi herufi 32. Nenosiri lina herufi 8 hadi 63, bila alama za lafudhi.</string>
  <string name="offline_wifi_saved">Imehifadhiwa: %1$s. Android ikiuliza, ruhusu Vikela kupendekeza mitandao. Kisha chagua “Sahau” kwa Wi-Fi hii katika mipangilio ya Android. Usiichague tena: simu inapaswa kujiunga nayo yenyewe ndani ya dakika chache. Isipojiunga, kagua jina na nenosiri.</string>
  <string name="offline_wifi_refused">Android imekataa mtandao huu. Katika mipangilio yake, ruhusu Vikela chini ya Programu, Ufikiaji maalum, Udhibiti wa Wi-Fi. Kisha uhifadhi tena. Ikiendelea kukataa, muulize msimamizi wa simu hii kama ina vizuizi vya Wi-Fi.</string>
  <string name="offline_wifi_settings">Fungua mipangilio ya Wi-Fi</string>
  <string name="offline_wifi_remove">Simu hii haihitaji Wi-Fi ya kliniki</string>
  <string name="offline_wifi_confirm">Ufute jina na nenosiri lililohifadhiwa la %1$s?</string>
  <string name="offline_wifi_unsaved">Bado haijahifadhiwa: %1$s.</string>
  <string name="offline_wifi_redacted">Simu hii ilitumia Wi-Fi isiyo na intaneti, na Android ilificha jina lake. Ikiwa haijahifadhiwa hapa, ihifadhi. Ili Vikela iitambue wakati ujao, washa Mahali, na uiruhusu Vikela kutumia mahali mahususi “kila wakati”. Vikela haisomi kamwe mahali ulipo.</string>
  <string name="offline_wifi_ignore">Hakuna kliniki inayoitumia: usionye tena</string>
  <string name="open_app_settings">Fungua mipangilio ya Vikela</string>
</resources>
